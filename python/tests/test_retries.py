"""Exactly once: through lost replies, restarts, failovers and paused nodes."""

import inspect
import pickle
import shutil
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace

import grpc
import pytest

from conftest import ROUTE_SECONDS, SHARDROOT, Cluster, eventually, run, serve_proxy
from meddler import COUNT, Meddler, hang, lose_reply
from shardroot import (
    Client,
    Commit,
    Conflict,
    Error,
    Identity,
    Invalid,
    Refused,
    Unavailable,
    Unknown,
)
from shardroot.v1 import node_pb2


@pytest.fixture
def proxy(node):
    yield from serve_proxy(Meddler, node, threads=8)


def test_a_commit_whose_replies_are_lost_applies_once(proxy, connect):
    client, proxy.once["Commit"] = connect(proxy.addr), [lose_reply] * 3
    assert client.commit(Commit().if_absent(0, "n").add(0, "n", 1)).seq == 1
    assert (proxy.once["Commit"], client.get(0, "n").value) == ([], b"1")


def test_an_unknown_commit_can_be_settled_by_another_client(node, proxy, connect):
    impatient, proxy.once["Commit"] = connect(proxy.addr, timeout=1), [lose_reply] * 10_000
    with pytest.raises(Unknown, match="the reply was lost") as unknown:
        impatient.commit(COUNT)
    proxy.once.clear()
    assert impatient.commit(COUNT).seq == 2
    node.stop()
    node.start()
    other = connect(node.addr)
    assert other.commit(COUNT, unknown.value.identity).seq == 1
    assert other.get(0, "n").value == b"2"


def when_read(found, then):
    """The rest of a transaction's body, for either kind of client."""

    async def later():
        then(await found)

    return later() if inspect.isawaitable(found) else then(found)


@pytest.mark.parametrize("is_saved", [True, False])
def test_an_unknown_transaction_is_settled_with_its_guards(node, proxy, connect, is_saved):
    def lose_request(_, context):
        context.abort(grpc.StatusCode.UNAVAILABLE, "the request was lost")

    def join(run):
        runs.append(run.if_absent(0, "closed"))
        return when_read(run.get(0, "members"), lambda it: run.put(0, "members", it.value + b",b"))

    runs, other = [], connect(node.addr)
    other.commit(Commit().put(0, "members", "ann"))
    proxy.once["Commit"] = [lose_reply if is_saved else lose_request] + [lose_request] * 10_000
    with pytest.raises(Unknown) as raised:
        connect(proxy.addr, timeout=2).transact(join)
    unknown = pickle.loads(pickle.dumps(raised.value))
    other.commit(Commit().put(0, "members", "eve"))
    for commit in runs[-1], unknown.commit:
        if is_saved:
            assert other.commit(commit, unknown.identity).seq == 2
        else:
            with pytest.raises(Conflict):
                other.commit(commit, unknown.identity)
    assert other.get(0, "members").value == b"eve"


def test_a_transaction_that_failed_halfway_leaves_nothing_to_settle(proxy, connect):
    def half(run):
        return when_read(run.put(0, "k", "v").get(0, "other"), lambda absent: absent.value)

    proxy.once["Commit"] = [lose_reply] * 10_000
    with pytest.raises(Refused):
        connect(proxy.addr, timeout=2).transact(half)


def test_a_last_try_that_runs_out_of_time_does_not_hide_the_cause(proxy, connect):
    proxy.once["Commit"] = [lose_reply, *[hang] * 100]
    with pytest.raises(Unknown, match="the reply was lost"):
        connect(proxy.addr, timeout=1).commit(COUNT)


def test_a_node_that_has_lost_what_was_seen_is_refused(node, connect, tmp_path):
    client = connect(node.addr, timeout=2)
    client.commit(COUNT)
    node.stop(signal.SIGTERM)
    shutil.copytree(node.dir, tmp_path / "old")
    node.start()
    client.commit(COUNT, Identity("me", 1))
    node.stop()
    node.dir = tmp_path / "old"
    node.start()
    with pytest.raises(Error, match="has seen up to 2"):
        client.get(0, "n")
    # It was saved once, so it must not be called refused, and must not run again here.
    with pytest.raises(Unknown):
        client.commit(COUNT, Identity("me", 1))
    assert connect(node.addr).get(0, "n").value == b"1"


def test_an_idle_client_notices_a_rollback(node, connect, tmp_path):
    node.stop(signal.SIGTERM)
    shutil.copytree(node.dir, tmp_path / "old")
    node.start()
    client = connect(node.addr, timeout=2)
    client.commit(COUNT)
    node.stop()
    node.dir = tmp_path / "old"

    def has_noticed():
        """No request of the test's reaches the node."""
        node.start()
        time.sleep(2 * ROUTE_SECONDS)
        node.stop()
        with pytest.raises(Error) as raised:
            client.get(0, "n")
        return "rolled back" in str(raised.value)

    eventually(has_noticed)


def test_commits_apply_once_while_leaders_are_killed_and_paused(processes, connect, tmp_path):
    cluster = Cluster(processes, tmp_path, partitions=2)
    elsewhere = next(addr for addr, node in cluster.nodes.items() if node["partition"] == 0)
    client = connect(elsewhere).partition(1)
    with pytest.raises(Invalid, match="partition 2"):
        client.partition(2).info()
    stop, receipts = threading.Event(), []

    def count():
        while not stop.is_set():
            receipts.append(client.commit(COUNT))

    def go_on():
        goal = len(receipts) + 50
        eventually(lambda: len(receipts) >= goal or any(worker.done() for worker in workers))

    with ThreadPoolExecutor(4) as pool:
        workers = [pool.submit(count) for _ in range(4)]
        try:
            for _ in range(2):
                go_on()
                cluster.kill_and_restart(client.info().leader)
            go_on()
            leader = client.info().leader
            cluster.pause(leader)
            go_on()
            cluster.resume(leader)
            go_on()
        finally:
            stop.set()
    assert [worker.result() for worker in workers] == [None] * 4
    assert sorted(receipt.seq for receipt in receipts) == list(range(1, len(receipts) + 1))
    assert int(client.get(0, "n").value) == len(receipts)
    assert client.partition(0).get(0, "n") is None


def test_a_watch_outlives_every_node_that_it_first_knew(processes, connect, tmp_path):
    cluster = Cluster(processes, tmp_path / "old", partitions=1)
    feed, leader = connect(cluster.addrs).watch(0), connect(cluster.addrs).info().leader
    next(feed)
    for old in set(cluster.nodes) - {leader}:
        new = cluster.replace(old, tmp_path)
        cluster.signal(old, signal.SIGKILL)
    time.sleep(ROUTE_SECONDS)
    next(feed)
    cluster.signal(leader, signal.SIGKILL)
    connect(new).commit(COUNT)
    assert eventually(lambda: next(feed).changes)[0].seq == 1


def test_an_idle_client_outlives_every_node_that_it_first_knew(processes, connect, tmp_path):
    cluster = Cluster(processes, tmp_path / "old", partitions=1)
    client, retired = connect(cluster.addrs, timeout=10), list(cluster.nodes)
    client.commit(COUNT)
    for old in retired:
        cluster.replace(old, tmp_path)
    time.sleep(2 * ROUTE_SECONDS)
    for old in retired:
        cluster.signal(old, signal.SIGKILL)
    assert client.commit(COUNT).seq == 2


def test_a_node_that_was_replaced_long_ago_still_leads_to_its_partition(processes, tmp_path):
    cluster = Cluster(processes, tmp_path / "old", partitions=1)
    first, *others = cluster.nodes
    retired = [*others, cluster.replace(first, tmp_path)]
    members = {cluster.replace(old, tmp_path) for old in retired}
    with grpc.insecure_channel(first) as channel:
        ask = channel.unary_unary("/shardroot.v1.Store/Map", None, node_pb2.PartitionMap.FromString)
        eventually(lambda: members <= {it.addr for it in ask(b"").partitions[0].members})
    for old in retired:
        cluster.signal(old, signal.SIGKILL)
    with Client(first, timeout=10) as client:
        assert client.commit(COUNT).seq == 1


def test_a_client_that_knows_of_a_recreation_is_not_answered_by_the_old_node(proxy):
    def recreated(forward, _):
        info = node_pb2.NodeInfo.FromString(forward())
        info.generation = 1
        return info.SerializeToString()

    proxy.once["Locate"] = [recreated]
    with Client(proxy.addr, timeout=2) as client, pytest.raises(Unavailable, match="left over"):
        client.get(0, "n")


def test_a_store_in_a_later_epoch_refuses_no_commit_of_an_earlier_one(node, connect, tmp_path):
    client = connect(node.addr)
    client.commit(COUNT)
    run(SHARDROOT, "backup", "--dir", node.dir, "--to", tmp_path / "backups", "--durable")
    identity = client.identity("me", 1)
    client.commit(COUNT, identity)
    node.stop()
    node.dir = tmp_path / "restored"
    run(SHARDROOT, "restore", "--from", tmp_path / "backups", "--dir", node.dir)
    node.start()
    for asked in identity, replace(identity, home=None):
        for _ in range(2):
            with pytest.raises(Unknown) as unknown:
                connect(node.addr).commit(COUNT, asked)
            asked = unknown.value.identity
