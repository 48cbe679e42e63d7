"""Timers on real nodes, and where they meet the older features."""

import json
import subprocess
import time

import grpc
import pytest

from conftest import DIRECT, SHARDROOT, Cluster, Processes, eventually, run
from shardroot import Client, Commit, Conflict, GroupChange, Invalid, Scan
from shardroot.v1 import groups_pb2

LONG = 3600


@pytest.fixture(scope="module")
def pool(tmp_path_factory):
    with Processes() as processes:
        yield Cluster(processes, tmp_path_factory.mktemp("pool"), 2, "--groups")


@pytest.fixture
def client(pool):
    with Client(pool.addrs) as client:
        yield client


@pytest.fixture
def name(request):
    return request.node.name[:60]


@pytest.fixture
def group(client, name):
    return client.group(name)


def keys(group, lane="c"):
    return [entry.key for entry in group.scan(Scan(lane)).entries]


def test_each_kind_of_timer_deletes_its_key_and_a_feed_names_it(group):
    feed = group.follow(snapshot=True)
    while not next(feed).caught_up:
        pass
    group.commit(Commit().put("c", "read", "").put("c", "stays", "", expire_after=LONG))
    sent = time.monotonic()
    commit = Commit().append("c", "m/", "hi", expire_after=1).put("c", "k", "", expire_after=1)
    [message] = group.commit(commit.delete("c", "read", after=1)).appended
    saved = time.monotonic()
    while True:
        began, found, ended = time.monotonic(), keys(group), time.monotonic()
        if found == [b"stays"]:
            assert ended >= sent + 1
            break
        assert found == [b"k", message, b"read", b"stays"]
        assert began < saved + 1.1
    changes = []
    while len(changes) < 3:
        changes += [it for it in next(feed).events if isinstance(it, GroupChange)]
    assert [len(it.ops) for it in changes] == [2, 2, 3]
    assert [(lane, op.key, op.expired) for lane, op in changes[2].ops] == [
        (b"c", key, True) for key in (message, b"k", b"read")
    ]


def cli(pool, *args, **options):
    printed = run(SHARDROOT, *args, "--addr", pool.addrs, **options)
    return [json.loads(line) for line in printed.splitlines()]


def timers(pool, name, *flags):
    """Each timer's key, and the seconds that it has left."""
    lines = [it for it in cli(pool, "dump", "--group", name, *flags) if "expire_after" in it]
    assert not any("value" in it for it in lines)
    return [(it["key"], int(it["expire_after"].removesuffix("ms")) / 1000) for it in lines]


def test_apply_takes_timers_and_watch_marks_their_deletes(pool, group, name):
    [*_, start] = cli(pool, "watch", "--no-follow", "--group", name, "--snapshot")
    ops = [
        {"op": "append", "lane": "c", "prefix": "m/", "value": "hi", "expire_after": "1s"},
        {"op": "put", "lane": "c", "key": "k", "value": ""},
        {"op": "delete", "lane": "c", "key": "k", "after": "1s"},
    ]
    [saved] = cli(pool, "apply", "--group", name, input=json.dumps({"ops": ops}))
    eventually(lambda: not keys(group))
    lines = cli(pool, "watch", "--no-follow", "--group", name, "--from", start["cursor"])
    deleted = [it["ops"] for it in lines if "ops" in it][1]
    assert deleted == [
        {"op": "delete", "lane": "c", "key": key, "expired": True}
        for key in ("k", *saved["appended"])
    ]


def test_what_no_timer_can_be_is_invalid(group, node):
    for seconds in (0, 0.999, 11 * 365 * 86_400):
        with pytest.raises(Invalid, match="one second to ten years"):
            group.commit(Commit().put("c", "k", "", expire_after=seconds))
    with Client(node.addr) as plain, pytest.raises(Invalid, match="only a group's keys"):
        plain.commit(Commit().put(0, "k", "", expire_after=5))
    assert keys(group) == []


def test_a_retry_sets_no_second_timer_and_another_duration_is_no_retry(pool, group, name):
    identity = group.identity(name, 1)
    first, again = (
        group.commit(Commit().append("c", "m/", "", expire_after=LONG), identity) for _ in range(2)
    )
    assert first == again
    with pytest.raises(Invalid):
        group.commit(Commit().append("c", "m/", "", expire_after=LONG + 1), identity)
    assert [key.encode() for key, _ in timers(pool, name)] == first.appended


def test_conditions_see_a_key_until_its_deadline_which_no_edit_puts_off(group):
    ops = Commit().put("c", "k", "1", expire_after=1).put("c", "long", "", expire_after=LONG)
    group.commit(ops.put("c", "k", "2"))
    with pytest.raises(Conflict):
        group.commit(Commit().if_absent("c", "long").put("c", "long", ""))
    eventually(lambda: keys(group) == [b"long"])
    group.commit(Commit().if_absent("c", "k").put("c", "k", "3"))


def test_the_earlier_of_a_rule_and_a_timer_wins(group):
    rules = Commit().set_retention("ruled", 1).set_retention("timed", LONG)
    group.commit(
        rules.put("c", "ruled", "", expire_after=LONG).put("c", "timed", "", expire_after=1)
    )
    eventually(lambda: not keys(group))


def test_a_letter_sets_its_timers_where_it_arrives_or_is_set_aside(pool, client, group, name):
    to, other = name[:50] + "-to", name[:50] + "-aside"
    client.group(other).commit(Commit().put("c", "n", "no counter"))
    letter = Commit().append("c", "m/", "hi", expire_after=LONG).add("c", "n", 1)
    group.commit(Commit().send(to, letter).send(other, letter))
    for receiver, prefix in [(to, "m/"), (other, "undelivered/")]:
        [(key, left)] = eventually(lambda receiver=receiver: timers(pool, receiver))
        assert key.startswith(prefix)
        assert LONG - 120 < left <= LONG
    assert timers(pool, name) == []


def test_an_erasure_ends_the_timers_too(pool, group, name):
    group.commit(Commit().put("c", "k", "", expire_after=LONG))
    cli(pool, "erase", "--group", name)
    assert timers(pool, name) == []


def test_every_dump_has_the_timers_and_a_load_sets_them(pool, client, group, name, tmp_path):
    commit = Commit().put("c", "long", "", expire_after=LONG).put("c", "stays", "")
    group.commit(commit.put("d", "other", "", expire_after=2 * LONG))
    [where] = cli(pool, "locate", "--group", name)
    folder = next(it["dir"] for it in pool.nodes.values() if it["partition"] == where["partition"])
    stored = [SHARDROOT, "dump", "--dir", folder, "--group", name]
    eventually(lambda: "other" in subprocess.run(stored, capture_output=True, text=True).stdout)
    run(SHARDROOT, "backup", "--dir", folder, "--to", tmp_path / "backup")
    dumps = [
        run(SHARDROOT, "dump", "--addr", pool.addrs, "--group", name),
        run(*stored),
        run(SHARDROOT, "dump", "--from", tmp_path / "backup", "--group", name),
    ]
    for number, dump in enumerate(dumps):
        copy = f"copy {number}"
        [summary] = cli(pool, "load", "--group", copy, input=dump)
        assert (summary["loaded"], summary["timers"]) == (3, 2)
        found = [(key, round(left / LONG, 1)) for key, left in timers(pool, copy)]
        assert found == [("long", 1), ("other", 2)]
    assert [key for key, _ in timers(pool, name, "--lane", "d")] == ["other"]
    whole = run(SHARDROOT, "dump", "--dir", folder, "--groups", "--within", "0s").splitlines()
    assert sum(name in it and "expire_after" in it for it in whole) == 2

    overdue = {"lane": "c", "key": "k", "value": "", "expire_after": "0ms"}
    cli(pool, "load", "--group", "overdue", input=json.dumps(overdue))
    assert keys(client.group("overdue")) == []


def test_dumps_with_no_ages_have_the_timers_as_they_were_at_their_root(pool, group, name):
    """Bug 1837."""

    def left():
        group.commit(Commit().delete("c", "k").put("c", "k", "", expire_after=LONG))
        return timers(pool, name, "--no-ages")

    # Another group's expiry may make a later root.
    eventually(lambda: left() == [("k", LONG)])


def test_a_load_that_is_cut_short_leaves_no_key_untimed_and_its_rerun_doubles_none(
    pool, group, name
):
    commit = Commit().delete("c", "gone", after=LONG).delete("c", "0000", after=2 * LONG)
    for number in range(1100):
        commit.put("c", f"{number:04}", "", expire_after=LONG)
    group.commit(commit)
    dump = run(SHARDROOT, "dump", "--addr", pool.addrs, "--group", name)
    with pytest.raises(RuntimeError, match="lacks its last line"):
        cli(pool, "load", "--group", "rerun", input="\n".join(dump.splitlines()[:-1]))
    saved = {it["key"] for it in cli(pool, "dump", "--group", "rerun") if "value" in it}
    assert len(saved) == 1024 and saved == {key for key, _ in timers(pool, "rerun")}
    for flags in ([], [], ["--overwrite"]):
        cli(pool, "load", "--group", "rerun", *flags, input=dump)
        assert len(timers(pool, "rerun")) == 1100


def test_the_loaded_timer_of_a_deleted_key_is_on_no_other_message(pool, client, group, name):
    deleted = f"m/{10**6:020}"
    line = json.dumps({"lane": "c", "key": deleted, "expire_after": "1h"})
    cli(pool, "load", "--group", name, input=line)
    assert keys(group) == []
    assert group.commit(Commit().append("c", "m/", "")).appended[0] > deleted.encode()
    client.group("has its own").commit(Commit().put("c", deleted, ""))
    with pytest.raises(RuntimeError, match="only a timer"):
        cli(pool, "load", "--group", "has its own", input=line)


def test_a_client_that_would_leave_the_timers_out_gets_no_dump(pool, group, name):
    group.commit(Commit().put("c", "k", "", expire_after=LONG))
    [where] = cli(pool, "locate", "--group", name)
    addr = next(it["addr"] for it in pool.nodes.values() if it["partition"] == where["partition"])
    request = groups_pb2.GroupDumpRequest(group={"name": name.encode()}).SerializeToString()
    with grpc.insecure_channel(addr, DIRECT) as channel, pytest.raises(grpc.RpcError) as refusal:
        list(channel.unary_stream("/shardroot.v1.Groups/Dump")(request))
    assert "takes_timers" in refusal.value.details()


def test_timers_outlast_a_move_and_the_death_of_the_next_leader(processes, tmp_path):
    pool = Cluster(processes, tmp_path, 2, "--groups")
    with Client(pool.addrs) as client:
        group, sent = client.group("acme"), time.monotonic()
        group.commit(
            Commit().put("c", "k", "", expire_after=4).put("c", "l", "", expire_after=LONG)
        )
        to = str(1 - cli(pool, "locate", "--group", "acme")[0]["partition"])
        cli(pool, "cluster", "move", "--group", "acme", "--to", to)
        [status] = cli(pool, "status", "--partition", to)
        pool.kill(next(it["addr"] for it in status["nodes"] if it["role"] == "leader"))
        eventually(lambda: keys(group) == [b"l"])
        passed = time.monotonic() - sent
        assert passed >= 4
        [(_, left)] = timers(pool, "acme")
        assert LONG - (time.monotonic() - sent) <= left <= LONG - 4
