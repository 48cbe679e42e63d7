"""What a client believes, when a connection loses data or leads to the wrong node."""

import asyncio
import base64
import codecs
import shutil
import signal
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial

import grpc
import pytest

from conftest import (
    RELOAD_SECONDS,
    ROUTE_SECONDS,
    SHARDROOT,
    Cluster,
    Node,
    eventually,
    run,
    serve_proxy,
)
from meddler import COUNT, LARGE, Meddler, hang, lose, try_to_count
from shardroot import (
    AsyncClient,
    Commit,
    Denied,
    Error,
    Identity,
    Invalid,
    Tls,
    Unavailable,
    Unknown,
)
from shardroot.v1 import node_pb2


@pytest.fixture
def proxy(node):
    yield from serve_proxy(Meddler, node, threads=8)


def test_a_reply_that_is_no_receipt_saves_nothing_and_is_tried_again(proxy, connect):
    client, located = connect(proxy.addr), node_pb2.NodeInfo(version=1, role=1)
    proxy.once["Commit"] = [lambda *_: located.SerializeToString()]
    assert len(client.commit(COUNT).root) == 32
    proxy.once["Read"] = [lambda *_: b""]
    assert client.get(0, "n").value == b"1"


@pytest.mark.parametrize(
    "code", ["INVALID_ARGUMENT", "ABORTED", "UNKNOWN", "FAILED_PRECONDITION", "UNAUTHENTICATED"]
)
def test_a_status_without_the_trailer_is_no_verdict(proxy, connect, code):
    client = connect(proxy.addr)
    proxy.once["Commit"] = [
        lambda forward, context: forward() and context.abort(grpc.StatusCode[code], "not ours")
    ]
    try:
        receipt = client.commit(COUNT)
    except Unknown as unknown:
        receipt = client.commit(COUNT, unknown.identity)
    assert receipt.seq == client.info().head.seq == 1


def test_a_feed_skips_nothing_when_a_batch_is_lost(proxy, connect):
    def lose_one(forward, _):
        batches = forward()
        yield next(batches)
        next(batch for batch in batches if b"lost" in batch)
        yield from batches

    client, proxy.once["Watch"] = connect(proxy.addr), [lose_one]
    feed = client.watch(0)
    next(feed)
    client.commit(Commit().put(0, "k", "lost"))
    assert eventually(lambda: next(feed).changes, 20)[0].seq == 1
    # Each stream has a connection of its own.
    peers = [peer for name, peer in proxy.peers if name in ("Watch", "Commit")]
    assert len(set(peers)) == len(peers) >= 3


def test_a_feed_that_does_not_start_runs_out_of_time(proxy, connect):
    left = []
    proxy.once["Watch"] = [lambda *call: left.append(hang(*call))] * 5
    with pytest.raises(Unavailable):
        next(connect(proxy.addr, timeout=2).watch(0))
    # It was the client that gave up, and not the proxy.
    eventually(lambda: left, 20)


def test_an_overloaded_read_is_tried_again(proxy, connect):
    busy = grpc.StatusCode.RESOURCE_EXHAUSTED
    proxy.once["Read"] = [lambda _, context: context.abort(busy, "overloaded")]
    assert connect(proxy.addr).get(0, "n") is None


def test_a_commit_that_timed_out_does_not_land_behind_a_later_one(proxy, connect):
    client, delayed = connect(proxy.addr, timeout=2), []
    proxy.once["Commit"] = [lambda *call: delayed.append(call[0]) or hang(*call)]
    with pytest.raises(Unknown):
        client.commit(Commit().put(0, "k", "earlier"))
    proxy.once.clear()
    client.commit(Commit().put(0, "k", "later"))
    with pytest.raises(grpc.RpcError, match="superseded"):
        delayed[0]()
    assert client.get(0, "k").value == b"later"


def test_a_commit_under_way_is_unknown_when_its_client_closes(node, proxy, connect):
    client, saved = connect(proxy.addr), threading.Event()
    proxy.once["Commit"] = [lambda *call: call[0]() and (saved.set() or hang(*call))] * 9
    with ThreadPoolExecutor() as pool:
        outcome = pool.submit(client.commit, COUNT)
        assert saved.wait(60)
        client.close()
        assert isinstance(error := outcome.exception(), Unknown)
    assert connect(node.addr).commit(COUNT, error.identity).seq == 1


def test_a_sibling_needs_a_number(node, connect):
    with pytest.raises(TypeError):
        connect(node.addr).partition(None)


def test_a_rollback_is_noticed_by_all_that_saw_the_commit_and_for_good(node, connect, tmp_path):
    node.stop(signal.SIGTERM)
    shutil.copytree(node.dir, tmp_path / "old")
    node.start()
    watcher, asker, writer = (connect(node.addr) for _ in range(3))
    feed = watcher.watch(0)
    next(feed)
    asker.info()
    writer.commit(COUNT)
    eventually(lambda: next(feed).changes)
    asker.info()
    node.stop()
    node.dir = tmp_path / "old"
    node.start()
    for _ in range(2):
        for client in watcher, asker, writer.partition(0):
            with pytest.raises(Invalid, match="rolled back"):
                client.get(0, "n")
        connect(node.addr).commit(COUNT)


def test_a_stranger_at_a_retired_address_is_passed_over(processes, connect, tmp_path):
    cluster = Cluster(processes, tmp_path / "ours", partitions=2)
    seed = next(addr for addr, node in cluster.nodes.items() if node["partition"] == 0)
    client = connect(seed)
    client.commit(COUNT)
    cluster.replace(seed, tmp_path)
    time.sleep(2 * ROUTE_SECONDS)
    cluster.kill(seed)
    stranger = Node(processes, tmp_path / "theirs", "--shards", "64")
    stranger.stop()
    stranger.addr = seed
    stranger.start()

    assert client.partition(1).commit(COUNT).seq == 1
    cluster.kill_and_restart(client.info().leader)
    assert client.commit(COUNT).seq == 2
    assert connect(seed).info().head.seq == 0


def test_the_default_partition_outlives_its_only_given_node(processes, connect, tmp_path):
    cluster = Cluster(processes, tmp_path, partitions=1)
    client = connect(seed := next(iter(cluster.nodes)), timeout=20)
    assert client.partitions() == [0]
    cluster.signal(seed, signal.SIGKILL)
    assert client.commit(COUNT).seq == 1


def test_one_old_map_denies_no_partition(processes, connect, tmp_path):
    def forget(forward, _):
        found = node_pb2.PartitionMap.FromString(forward())
        del found.partitions[1:]
        return found.SerializeToString()

    cluster = Cluster(processes, tmp_path, partitions=2)
    cluster.addr = next(addr for addr, node in cluster.nodes.items() if node["partition"] == 0)
    for stale in serve_proxy(Meddler, cluster, threads=2):
        stale.once["Map"] = [forget] * 100
        assert connect(stale.addr, partition=1).commit(COUNT).seq == 1


def test_an_idle_client_of_a_lone_node_learns_that_it_has_grown(node, proxy, connect):
    def grown(forward, _):
        info = node_pb2.NodeInfo.FromString(forward())
        info.members.extend([info.addr, node.addr])
        return info.SerializeToString()

    def gone(_, context):
        context.abort(grpc.StatusCode.UNAVAILABLE, "it is gone")

    client = connect(proxy.addr, timeout=10)
    client.commit(COUNT)
    proxy.once["Locate"] = [grown, *[gone] * 1000]
    eventually(lambda: len(proxy.once["Locate"]) < 1000, 30)
    assert client.info().leader == node.addr


def test_certificates_that_cannot_connect_do_not_replace_working_ones(processes, connect, tmp_path):
    ours, theirs, live = (tmp_path / name for name in ("ours", "theirs", "live"))
    for dir in ours, theirs:
        run(SHARDROOT, "certs", "--dir", dir)
    shutil.copytree(ours, live)
    files = ["--tls-ca", ours / "ca.pem", "--tls-cert", ours / "peer.pem"]
    node = Node(processes, tmp_path / "store", *files, "--tls-key", ours / "peer.key")
    tls = Tls(live / "ca.pem", live / "write.pem", live / "write.key")
    client = connect(node.addr, tls=tls, timeout=10)
    for source, mark in (ours, b""), (theirs, b""), (ours, codecs.BOM_UTF8):
        for name in "write.pem", "write.key":
            (live / name).write_bytes(mark + (source / name).read_bytes())
        time.sleep(RELOAD_SECONDS)
        client.commit(COUNT)


def test_an_answer_that_takes_seconds_is_waited_for(proxy, connect, monkeypatch):
    # A busy machine must not pass for a long link.
    proxy.once["Read"] = [lambda forward, _: time.sleep(4.5) or forward()] * 9
    assert connect(proxy.addr).get(0, "n") is None
    assert len(proxy.once["Read"]) == 8


def test_silent_addresses_do_not_hold_up_a_failover(processes, connect, tmp_path):
    cluster = Cluster(processes, tmp_path, partitions=1)
    silent = [processes.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(30)]
    # Asked in turn, they would take longer than the timeout.
    client = connect([*cluster.nodes, *(f"127.0.0.1:{it.getsockname()[1]}" for it in silent)])
    cluster.signal(client.info().leader, signal.SIGKILL)
    assert client.commit(COUNT).seq == 1


def test_a_cancelled_commit_is_not_tried_again_behind_a_later_one(proxy, loop):
    arrived, cancelled, held = threading.Semaphore(0), threading.Event(), []

    def hold(forward, context):
        held.append(forward)
        arrived.release()
        cancelled.wait(60)
        lose(forward, context)

    async def check():
        async with AsyncClient(proxy.addr) as client:
            proxy.once["Commit"] = [hold]
            old = asyncio.create_task(client.commit(Commit().put(0, "k", "old")))
            await asyncio.to_thread(arrived.acquire, timeout=60)
            old.cancel()
            cancelled.set()
            await client.commit(Commit().put(0, "k", "new"))
            # Neither the first try, nor the one that was due after it.
            with pytest.raises(grpc.RpcError, match="superseded"):
                await asyncio.to_thread(held[0])
            await asyncio.sleep(1.5)
            assert (await client.get(0, "k")).value == b"new"

    asyncio.run_coroutine_threadsafe(check(), loop).result()


def test_a_cancellation_that_was_asked_for_before_a_read_ends_its_task(node):
    async def check():
        async with AsyncClient(node.addr) as client:
            for read in partial(client.get, 0, "k"), partial(anext, client.watch(0)):
                await read()
                # As Ctrl-C does while the task runs its own code.
                asyncio.current_task().cancel()
                with pytest.raises(asyncio.CancelledError):
                    await read()
                # A task that has been cancelled may still use the client as it cleans up.
                assert await client.get(0, "k") is None

    asyncio.run(check())


def test_it_does_so_also_if_the_answer_comes_before_the_task_waits(node):
    def answered(core, pending):
        core.info(pending)
        while not pending.is_answered():
            time.sleep(0.001)

    async def check():
        async with AsyncClient(node.addr) as client:
            asyncio.current_task().cancel()
            with pytest.raises(asyncio.CancelledError):
                await client._run(answered)

    asyncio.run(check())


def test_a_balancer_that_moves_to_another_partition_is_passed_over(processes, connect, tmp_path):
    cluster = Cluster(processes, tmp_path, partitions=2)
    cluster.addr = connect(cluster.addrs).info().leader
    for balancer in serve_proxy(Meddler, cluster, threads=2):
        client = connect(balancer.addr, partition=0)
        client.commit(COUNT)

        def mismatch(_, context):
            context.set_trailing_metadata([("shardroot-error", "unknown")])
            context.abort(grpc.StatusCode.FAILED_PRECONDITION, "it serves partition 1, not 0")

        balancer.once["Commit"] = [mismatch] * 100
        assert client.commit(COUNT).seq == 2


def test_a_timed_out_commit_with_an_identity_is_settled_before_a_later_one(proxy, connect):
    client, delayed = connect(proxy.addr, timeout=2), []
    proxy.once["Commit"] = [lambda *call: delayed.append(call[0]) or hang(*call)]
    with pytest.raises(Unknown):
        client.commit(earlier := Commit().put(0, "k", "earlier"), Identity("a", 1))
    proxy.once.clear()
    client.commit(Commit().put(0, "k", "later"), Identity("b", 1))
    delayed[0]()
    assert client.commit(earlier, Identity("a", 1)).seq == 1
    assert client.get(0, "k").value == b"later"


@pytest.mark.parametrize("identity", [None, Identity("a", 1)])
def test_a_mismatch_from_another_node_settles_no_earlier_commit(proxy, connect, identity):
    client, delayed = connect(proxy.addr, timeout=2), []
    proxy.once["Commit"] = [lambda *call: delayed.append(call[0]) or hang(*call)]
    with pytest.raises(Unknown):
        client.commit(Commit().put(0, "k", "earlier"), identity)
    mismatch = grpc.StatusCode.FAILED_PRECONDITION
    proxy.once["Commit"] = [lambda _, context: context.abort(mismatch, "another partition")]
    later = Commit().put(0, "k", "later")
    try:
        client.commit(later, Identity("b", 1))
    except Unknown:
        client.commit(later, Identity("b", 1))
    with suppress(grpc.RpcError):
        delayed[0]()
    assert client.get(0, "k").value == b"later"


def test_a_commit_that_is_too_large_for_its_link_holds_up_no_others(proxy, connect):
    def drop_large(forward, context):
        return hang(forward, context) if len(forward.args[0]) > 100_000 else forward()

    client, proxy.once["Commit"] = connect(proxy.addr, timeout=2), [drop_large] * 100
    with pytest.raises(Unknown):
        client.commit(LARGE)
    assert eventually(partial(try_to_count, client), 15)
    assert client.get(0, "k") is None


def test_a_large_commit_with_an_identity_is_sent_again_once_and_for_as_long_as_it_takes(
    proxy, connect
):
    client, arrive, uploads = connect(proxy.addr, timeout=2), threading.Event(), []

    def hold_large(forward, _):
        if len(forward.args[0]) > 100_000:
            uploads.append(forward)
            arrive.wait(60)
        return forward()

    proxy.once["Commit"] = [hang] * 9
    with pytest.raises(Unknown):
        client.commit(LARGE, Identity("me", 1))
    proxy.once["Commit"] = [hold_large] * 100
    with ThreadPoolExecutor(4) as pool:
        assert not any(pool.map(try_to_count, [client] * 8))
    arrive.set()
    assert eventually(partial(try_to_count, client)).seq >= 2
    assert len(uploads) == 1
    assert client.commit(LARGE, Identity("me", 1)).seq == 1


@pytest.mark.parametrize("code", ["UNIMPLEMENTED", "UNAUTHENTICATED", "PERMISSION_DENIED"])
def test_another_service_among_the_addresses_is_passed_over(node, proxy, connect, code):
    proxy.once["Locate"] = [lambda _, context: context.abort(grpc.StatusCode[code], "no")] * 100
    assert connect([proxy.addr, node.addr]).commit(COUNT).seq == 1
    with pytest.raises(Error, match=r"\bno$"):
        connect(proxy.addr).get(0, "n")


def test_a_tunnel_may_have_the_name_of_another_member(proxy, connect):
    def as_a_member(forward, _):
        info = node_pb2.NodeInfo.FromString(forward())
        info.members.extend([info.addr, proxy.addr])
        return info.SerializeToString()

    proxy.once["Locate"] = [as_a_member] * 1000
    assert connect(proxy.addr, timeout=10).info().leader == proxy.addr


def test_a_feed_keeps_its_shards_when_it_opens_again(node, connect):
    client = connect(node.addr)
    next(feed := client.watch(0, iter([1])))
    node.stop()
    node.start()
    for shard in 0, 1:
        client.commit(Commit().put(shard, "k", "v"))
    assert eventually(lambda: next(feed).changes)[0].seq == 2


# How an Ed25519 key and an RSA-PSS key begin.
@pytest.mark.parametrize(
    "start", ["302e020100300506032b657004220420", "308204bc020100300b06092a864886f70d01010a"]
)
def test_a_key_that_cannot_be_used_is_refused(connect, tmp_path, start):
    run(SHARDROOT, "certs", "--dir", tmp_path)
    text = base64.b64encode(bytes.fromhex(start) + bytes(32))
    key = tmp_path / "write.key"
    key.write_bytes(b"-----BEGIN PRIVATE KEY-----\n%s\n-----END PRIVATE KEY-----\n" % text)
    with pytest.raises(ValueError, match=r"write\.key"):
        connect("127.0.0.1:1", tls=Tls(tmp_path / "ca.pem", tmp_path / "write.pem", key))


def test_a_denial_that_is_over_fails_no_later_request(node, proxy, connect):
    def deny(_, context):
        context.abort(grpc.StatusCode.PERMISSION_DENIED, "no")

    for other in serve_proxy(Meddler, node, threads=8):
        other.once["Locate"], proxy.once["Locate"] = [deny] * 1000, [deny] * 1000
        client = connect([other.addr, proxy.addr], partition=0)
        with pytest.raises(Denied):
            client.get(0, "n")
        proxy.once.clear()
        assert client.get(0, "n") is None
