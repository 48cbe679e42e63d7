"""Each kind of request, on one node."""

import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from conftest import RELOAD_SECONDS, SHARDROOT, Cluster, Node, run
from shardroot import (
    Commit,
    Conflict,
    Delete,
    DeleteRange,
    Denied,
    Get,
    Head,
    Identity,
    Invalid,
    Put,
    Refused,
    Scan,
    Tls,
    Unavailable,
    Versioned,
    appended_key,
)


def keys(page):
    return [entry.key for entry in page.entries]


def test_operations_apply_and_are_read_at_one_root(node, connect):
    client = connect(node.addr)
    first = client.commit(Commit().put(1, "a", "é").put(1, b"\xff", b"").put(2, "gone", "x"))
    second = client.commit(Commit().add(3, "n", -4).append(4, "m/", "hi").delete(2, "gone"))
    assert (first.seq, second.seq) == (1, 2)
    reads = client.read([Get(1, "a"), Get(1, b"\xff"), Get(2, "gone"), Get(3, "n"), Scan(4)])
    assert reads.head == Head(2, second.root) == client.info().head
    values = [Versioned("é".encode(), 1), Versioned(b"", 1), None, Versioned(b"-4", 2)]
    assert reads.results[:4] == values
    assert keys(reads.results[4]) == [appended_key("m/", 2)]
    assert keys(client.scan(Scan.prefix(1, b"\xff"))) == [b"\xff"]

    client.commit(Commit().put(1, "b", "new"))
    client.commit(Commit().delete_range(1, "", None, before_seq=3))
    assert keys(client.scan(Scan(1))) == [b"b"]
    assert client.commit(Commit(skip_unchanged=True).put(1, "b", "new")).seq == 4
    assert (client.seq_at(0), client.seq_at(time.time() + 5)) == (0, 4)
    assert (client.seq_older_than(86_400), client.seq_older_than(0)) == (0, 4)
    assert (client.partitions(), client.info().shards) == ([0], 64)


def test_conditions(node, connect):
    client = connect(node.addr)
    client.commit(Commit().if_absent(0, "k").put(0, "k", "v"))
    failing = [
        Commit().if_absent(0, "k"),
        Commit().if_present(0, "other"),
        Commit().if_version(0, "k", 2),
        Commit().if_value(0, "k", ""),
    ]
    for commit in failing:
        with pytest.raises(Conflict):
            client.commit(commit.put(0, "k", "wrong"))
    holding = Commit().if_present(0, "k").if_version(0, "k", 1).if_value(0, "k", "v")
    assert client.commit(holding.put(0, "k", "right")).seq == 2


@pytest.mark.parametrize("reverse", [False, True])
def test_a_scan_fills_its_limit_across_pages(node, connect, reverse):
    client, commit = connect(node.addr), Commit()
    expected = sorted((b"k/%02d" % number for number in range(30)), reverse=reverse)
    for key in expected:
        commit.put(5, key, bytes(200_000))
    client.commit(commit.put(5, "k0", "outside"))
    scan = Scan.prefix(5, "k/", reverse=reverse, limit=20)
    first = client.scan(scan)
    second = client.scan(scan.resume(first.cursor))
    assert (keys(first), keys(second), second.cursor) == (expected[:20], expected[20:], None)


def test_the_largest_value_passes_and_bad_requests_are_named(node, connect):
    client = connect(node.addr)
    client.commit(Commit().put(0, "big", bytes(8 << 20)))
    assert len(client.get(0, "big").value) == 8 << 20
    for commit, words in [
        (Commit().put(64, "k", "v"), "shard 64"),
        (Commit().put(0, bytes(4097), "v"), "key too large"),
        (Commit().put(0, "k", bytes(50 << 20)), "too large"),
    ]:
        with pytest.raises(Invalid, match=words):
            client.commit(commit)
    with pytest.raises(Invalid, match="shard 64"):
        client.commit(Commit().put(64, "k", "v"), Identity("me", 1))
    with pytest.raises(Invalid, match="shard 64"):
        client.get(64, "k")
    with pytest.raises(Invalid, match="partition 3"):
        client.partition(3).get(0, "k")
    with pytest.raises(ValueError, match="HOST:PORT"):
        connect("localhost")


@pytest.mark.parametrize("addr", ["7400", "http://localhost:7400", ["localhost:1,localhost:2"]])
def test_a_malformed_address_fails_at_once(connect, addr):
    with pytest.raises(ValueError, match="HOST:PORT"):
        connect(addr)


def test_none_is_never_taken_for_zero_or_empty(node, connect):
    client, commit = connect(node.addr), Commit()
    for call, args in [
        (commit.put, (1, "k", "v")),
        (commit.delete, (1, "k")),
        (lambda shard, start: commit.delete_range(shard, start, "z"), (1, "a")),
        (commit.add, (1, "n", 1)),
        (commit.append, (1, "m/", "v")),
        (commit.if_absent, (1, "k")),
        (commit.if_present, (1, "k")),
        (commit.if_version, (1, "k", 1)),
        (commit.if_value, (1, "k", "v")),
        (client.get, (1, "k")),
        (lambda *fields: client.scan(Scan(*fields)), (1, "k")),
        (lambda *fields: client.commit(Commit(), Identity(*fields)), ("me", 1)),
    ]:
        call(*args)
        for at in range(len(args)):
            with pytest.raises(TypeError):
                call(*args[:at], None, *args[at + 1 :])


def test_milliseconds_are_not_taken_for_a_time(node, connect):
    with pytest.raises(ValueError, match="not milliseconds"):
        connect(node.addr).seq_at(time.time() * 1000)


def test_concurrent_commits_each_apply_once(node, connect):
    client = connect(node.addr)
    with ThreadPoolExecutor(16) as pool:
        receipts = list(pool.map(client.commit, [Commit().add(0, "n", 1)] * 400))
    assert sorted(receipt.seq for receipt in receipts) == list(range(1, 401))
    assert client.get(0, "n").value == b"400"


def test_the_feed_filters_and_resumes_across_a_restart(node, connect):
    client = connect(node.addr)
    client.commit(Commit().add(1, "n", 2).put(2, "other", "x").delete(1, "k"))
    client.commit(Commit().put(2, "other", "y"))
    changes = (change for batch in client.watch(0, [1]) for change in batch.changes)
    first = next(changes)
    assert (first.seq, first.ops) == (1, [Put(1, b"n", b"2"), Delete(1, b"k")])
    assert abs(first.time - time.time()) < 60
    node.stop()
    node.start()
    client.commit(Commit().delete_range(1, "a", None, before_seq=7))
    second = next(changes)
    assert (second.seq, second.ops) == (3, [DeleteRange(1, b"a", None, 7)])


def test_with_no_node_nothing_is_left_in_doubt(node, connect):
    node.stop()
    client = connect(node.addr, timeout=0.3)
    with pytest.raises(Unavailable, match=node.addr):
        client.get(0, "k")
    with pytest.raises(Refused, match=node.addr):
        client.commit(Commit().put(0, "k", "v"))


def test_partition_0_is_the_default_only_through_its_own_nodes(processes, tmp_path, connect):
    cluster = Cluster(processes, tmp_path, partitions=2)
    addrs = list(cluster.nodes)
    # The map says where the nodes that do not answer belong.
    cluster.signal(addrs[0], signal.SIGKILL)
    cluster.signal(addrs[5], signal.SIGKILL)
    stray = connect([addrs[5], addrs[3]])
    assert stray.partitions() == [0, 1]
    assert stray.partition(0).get(0, "k") is None
    with pytest.raises(Invalid, match="serves partition 1"):
        stray.commit(Commit().put(0, "k", "stray"))
    assert connect([addrs[0], addrs[3]]).commit(Commit().put(0, "k", "v")).seq == 1
    assert [stray.partition(it).info().head.seq for it in (0, 1)] == [1, 0]


def test_a_change_of_certificates_is_followed(processes, tmp_path, connect):
    used, new = tmp_path / "used", tmp_path / "new"
    for dir in (used, new):
        run(SHARDROOT, "certs", "--dir", dir)
    flags = [f"--tls-ca={used}/ca.pem", f"--tls-cert={used}/peer.pem", f"--tls-key={used}/peer.key"]
    node = Node(processes, tmp_path / "store", *flags)
    client = connect(node.addr, tls=Tls(used / "ca.pem", used / "write.pem", used / "write.key"))
    client.commit(Commit().put(0, "k", "old"))

    shutil.copy(new / "write.key", used)
    time.sleep(RELOAD_SECONDS)
    client.commit(Commit().put(0, "k", "while the key does not match"))

    node.stop()
    shutil.copytree(new, used, dirs_exist_ok=True)
    node.start()
    assert client.commit(Commit().put(0, "k", "new")).seq == 3


def test_mutual_tls_and_roles(processes, tmp_path, connect):
    run(SHARDROOT, "certs", "--dir", tmp_path)

    def tls(role):
        return Tls(tmp_path / "ca.pem", tmp_path / f"{role}.pem", tmp_path / f"{role}.key")

    flags = [f"--tls-{name}={path}" for name, path in vars(tls("peer")).items() if path]
    node = Node(processes, tmp_path / "store", *flags)
    connect(node.addr, tls=tls("write")).commit(Commit().put(0, "k", "v"))
    reader = connect(node.addr, tls=tls("read"))
    assert reader.get(0, "k").value == b"v"
    with pytest.raises(Denied):
        reader.commit(Commit().delete(0, "k"))
    with pytest.raises(Unavailable, match="certificates"):
        connect(node.addr, timeout=0.3).get(0, "k")


def test_a_feed_keeps_the_keys_under_its_prefixes(node, connect):
    client = connect(node.addr)
    client.commit(Commit().put(1, "c/8/m", "other"))
    client.commit(Commit().put(1, "c/9/m", "mine").put(2, "unread", "1"))
    with pytest.raises(Invalid, match="prefixes is empty"):
        next(client.watch(0, None, []))
    changes = next(it for it in client.watch(0, None, ["c/9/"]) if it.changes).changes
    assert [(it.seq, [op.value for op in it.ops]) for it in changes] == [(2, [b"mine"])]
