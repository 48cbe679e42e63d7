"""Groups and their lanes, on a pool."""

import json

import pytest

from conftest import SHARDROOT, run
from shardroot import Commit, Conflict, Get, Identity, Invalid, Scan


@pytest.fixture
def pool(processes, tmp_path):
    size = ["--partitions", "2", "--replicas", "1", "--shards", "256", "--groups"]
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
