"""Groups and their lanes, on a pool."""

import json

import pytest

from conftest import SHARDROOT, eventually, run
from shardroot import (
    Client,
    Commit,
    Conflict,
    DeleteRange,
    Entries,
    Entry,
    Get,
    Identity,
    Invalid,
    Reset,
    Scan,
    appended_key,
)


@pytest.fixture
def pool(processes, tmp_path):
    size = ["--partitions", "2", "--replicas", "1", "--shards", "512", "--groups"]
    up = processes.start([SHARDROOT, "cluster", "up", "--dir", tmp_path / "pool", *size])
    return json.loads(up.stdout.readline())["nodes"][0]["addr"]


def test_a_group_keeps_its_keys_versions_and_receipts_through_moves(pool, connect):
    acme = connect(pool).group("acme")
    message = Commit().append("c/9", "m/", "hi").add("bob", "unread", 1)
    first = acme.commit(message, Identity("api", 1))
    for to in "010":
        run(SHARDROOT, "cluster", "move", "--addr", pool, "--group", "acme", "--to", to)
        assert acme.commit(message, Identity("api", 1)) == first
    [entry] = acme.scan(Scan.prefix("c/9", "m/")).entries
    edit = Commit().if_version("c/9", entry.key, first.seq).put("c/9", entry.key, "hello")
    acme.commit(edit)
    with pytest.raises(Conflict):
        acme.commit(edit)
    found = acme.read([Get("c/9", entry.key), Get("bob", "unread")]).results
    assert [it.value for it in found] == [b"hello", b"1"]
    assert acme.seq_older_than(3600) < first.seq


def test_a_receipt_has_the_appended_keys_also_on_a_retry_after_a_move(pool, connect):
    acme = connect(pool).group("acme")
    acme.commit(Commit().put("c", appended_key("m/", 10**15), ""))
    message = Commit().append("c", "l/", "").add("a", "n", 1).append("c", "m/", "hi")
    first = acme.commit(message, Identity("api", 1))
    assert first.appended == [appended_key("l/", first.seq), appended_key("m/", 10**15 + 1)]
    assert acme.get("c", first.appended[1]).value == b"hi"
    assert acme.commit(Commit().put("c", appended_key("l/", 10**15), "")).appended == []
    assert acme.commit(message).appended is None
    for to in "01":
        run(SHARDROOT, "cluster", "move", "--addr", pool, "--group", "acme", "--to", to)
        assert acme.commit(message, Identity("api", 1)).appended == first.appended


def until_caught_up(feed):
    events = []
    for batch in feed:
        events += batch.events
        if batch.caught_up:
            return events, batch.cursor


def test_feeds_of_the_pool_and_of_a_lane_give_a_snapshot_and_resume_across_moves(pool, connect):
    client = connect(pool)
    acme, zeta = client.group("acme"), client.group("z/*")
    first = acme.commit(Commit().put("c/9", "k", "old"))
    feeds = [(client, {}), (acme, {"lanes": ["c/9"]})]
    starts = [until_caught_up(it.follow(snapshot=True, **lanes)) for it, lanes in feeds]
    snapshot = [Entries(b"acme", b"c/9", [Entry(b"k", b"old", first.seq)])]
    assert [events for events, _ in starts] == [snapshot, snapshot]
    seqs = []
    for to in "010":
        run(SHARDROOT, "cluster", "move", "--addr", pool, "--group", "acme", "--to", to)
        seqs.append(acme.commit(Commit().delete_range("c/9", "k", None).add("", "n", 1)).seq)
    zeta.commit(Commit().put("c/9", "k", "other"))
    of_pool, of_lane = (
        until_caught_up(it.follow(cursor, **lanes))[0]
        for (it, lanes), (_, cursor) in zip(feeds, starts, strict=True)
    )
    cleared = [(b"c/9", DeleteRange(1, b"k", None, None))]
    assert [(it.seq, it.ops) for it in of_lane] == [(seq, cleared) for seq in seqs]
    assert [(it.seq, it.ops[1][1].value) for it in of_pool if it.group == b"acme"] == list(
        zip(seqs, [b"1", b"2", b"3"], strict=True)
    )
    assert [it.group for it in of_pool if it.group != b"acme"] == [b"z/*"]
    for wrong in "7", starts[0][1], starts[1][1][:-2]:
        with pytest.raises(Invalid):
            next(acme.follow(wrong))
    abc = Reset([(0xBA7816BF8F01, 0xBA7816BF8F01)])
    assert abc.covers(b"abc") and not abc.covers(b"acme")


def test_feeds_show_an_erasure_and_each_kind_of_expiry_as_one_operation(pool):
    with Client(pool) as client:
        acme = client.group("acme")
        feeds = [(client, {}), (acme, {"lanes": ["c"]})]
        cursors = [next(it.follow(**lanes)).cursor for it, lanes in feeds]
        run(SHARDROOT, "erase", "--addr", pool, "--group", "acme")
        for keys, whose in ("own/", "--group=acme"), ("all/", "--groups"):
            acme.commit(Commit().put("c", keys, ""))
            run(SHARDROOT, "retention", "set", "--addr", pool, whose, "--keys", keys, "--after=1s")
            eventually(lambda keys=keys: acme.get("c", keys) is None)
        of_pool, of_lane = (
            until_caught_up(it.follow(cursor, **lanes))[0]
            for (it, lanes), cursor in zip(feeds, cursors, strict=True)
        )
    [[erasure], _, [own], _, [shared]] = (it.ops for it in of_lane)
    assert erasure == (None, DeleteRange(2**32 - 1, b"", None, None))
    assert [(lane, op.pattern) for lane, op in (own, shared)] == [(None, b"own/"), (None, b"all/")]
    assert of_pool[:-1] == of_lane[:-1]
    assert of_pool[-1].covers(b"acme") and of_pool[-1].ops == [shared[1]]


def test_groups_and_lanes_are_apart_and_never_taken_for_shards(pool, connect):
    client = connect(pool)
    client.group("acme").commit(Commit().put("", "k", "unnamed").put("1", "k", "named"))
    assert [client.group("acme").get(it, "k").value for it in ("", "1")] == [b"unnamed", b"named"]
    assert client.group("zeta").get("1", "k") is None
    for wrong, shard in (client.group("acme"), 1), (client, "1"), (client.group(""), "1"):
        with pytest.raises(Invalid):
            wrong.commit(Commit().put(shard, "k", "v"))
        with pytest.raises(Invalid):
            wrong.get(shard, "k")
