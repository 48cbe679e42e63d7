"""Commits that tasks make together share a stream, and stay independent and exactly-once."""

import asyncio
import threading

import grpc
import pytest

from conftest import Cluster, eventually, serve_proxy
from shardroot import AsyncClient, Client, Commit, Conflict, Invalid, Receipt, Unknown
from shardroot.v1 import commit_pb2

COUNT = Commit().add(0, "n", 1)


class Proxy(grpc.GenericRpcHandler):
    """Passes calls on. The next of `spoilers` changes a stream's first answer, and ends it."""

    def __init__(self, channel):
        self.channel, self.spoilers, self.streams = channel, [], 0

    def service(self, details):
        def forward(requests, _):
            self.streams += 1
            answers = self.channel.stream_stream(details.method)(requests)
            spoil = self.spoilers.pop(0) if self.spoilers else None
            if spoil is None:
                yield from answers
            else:
                yield spoil(commit_pb2.OutcomeBatch.FromString(next(answers))).SerializeToString()

        if details.method.endswith("/CommitStream"):
            return grpc.stream_stream_rpc_method_handler(forward)
        call = self.channel.unary_unary(details.method)
        return grpc.unary_unary_rpc_method_handler(lambda request, _: call(request))


@pytest.fixture
def proxy(node):
    yield from serve_proxy(Proxy, node, threads=16)


def together(addr, commits, **options):
    async def send():
        async with AsyncClient(addr, **options) as client:
            return await asyncio.gather(*map(client.commit, commits), return_exceptions=True)

    return asyncio.run(send())


def lose_all(_):
    return commit_pb2.OutcomeBatch()


def lose_odd_positions(answer):
    for saved in answer.saved:
        kept = [it for it in zip(saved.positions, saved.seqs, strict=True) if it[0] % 2 == 0]
        saved.positions[:], saved.seqs[:] = [at for at, _ in kept], [seq for _, seq in kept]
    return answer


def test_each_commit_of_a_group_has_its_own_outcome(proxy):
    bad = [Commit().if_present(0, "none").add(0, "n", 1), Commit().put(64, "no", "shard")]
    outcomes = together(proxy.addr, [COUNT, *bad, COUNT])
    assert list(map(type, outcomes)) == [Receipt, Conflict, Invalid, Receipt]
    assert (outcomes[0].seq, outcomes[3].seq, proxy.streams) == (1, 2, 1)


def test_large_commits_do_not_make_a_group_too_large(node):
    outcomes = together(node.addr, [Commit().put(n, "k", bytes(6 << 20)) for n in range(8)])
    assert sorted(receipt.seq for receipt in outcomes) == list(range(1, 9))


def test_a_group_whose_answers_are_lost_applies_once(node, proxy):
    proxy.spoilers = [lose_all, lose_odd_positions, lose_odd_positions]
    assert [receipt.seq for receipt in together(proxy.addr, [COUNT] * 20)] == list(range(1, 21))
    with Client(node.addr) as client:
        assert (client.get(0, "n").value, proxy.streams) == (b"20", 4)


def test_each_unknown_commit_of_a_group_can_be_settled(node, proxy):
    proxy.spoilers = [lose_all] * 10_000
    outcomes = together(proxy.addr, [COUNT] * 3, timeout=2)
    assert list(map(type, outcomes)) == [Unknown] * 3
    with Client(node.addr) as client:
        assert [client.commit(COUNT, error.identity).seq for error in outcomes] == [1, 2, 3]
        assert client.get(0, "n").value == b"3"


def test_a_commit_that_is_cancelled_before_it_was_sent_never_is(node):
    async def send():
        async with AsyncClient(node.addr) as client:
            first, *rest = [asyncio.create_task(client.commit(COUNT)) for _ in range(3)]
            await asyncio.sleep(0)
            first.cancel()
            await asyncio.to_thread(node.start)
            return await asyncio.gather(*rest)

    node.stop()
    assert [receipt.seq for receipt in asyncio.run(send())] == [1, 2]


def with_cancelled_commits(node, proxy, spoil, later):
    """Holds the answers of six commits, cancels the first and the fourth, and makes more."""
    go_on = threading.Event()
    proxy.spoilers = [lambda answer: go_on.wait(60) and spoil(answer)]

    async def send():
        async with AsyncClient(proxy.addr, timeout=60) as client:
            tasks = [asyncio.create_task(client.commit(COUNT)) for _ in range(6)]
            with Client(node.addr) as direct:
                await asyncio.to_thread(eventually, lambda: direct.info().head.seq == 6)
            for at in (3, 0):
                tasks.pop(at).cancel()
            for _ in range(later):
                tasks.append(asyncio.create_task(client.commit(COUNT)))
                await asyncio.sleep(0.005)
            go_on.set()
            return sorted(receipt.seq for receipt in await asyncio.gather(*tasks))

    return asyncio.run(send())


def test_later_commits_send_no_copies_of_those_beside_a_cancelled_one(node, proxy):
    assert with_cancelled_commits(node, proxy, lambda it: it, 20) == [2, 3, 5, *range(6, 27)]
    # The one that was held, and the next.
    assert proxy.streams == 2


def test_cancelled_commits_whose_answers_are_lost_hold_up_no_others(node, proxy):
    assert with_cancelled_commits(node, proxy, lose_all, 0) == [2, 3, 5, 6]


def test_groups_apply_once_while_leaders_are_killed_and_paused(processes, tmp_path):
    cluster, seqs = Cluster(processes, tmp_path, partitions=1), []

    async def send():
        async def count():
            while not stop.is_set():
                seqs.append((await client.commit(COUNT)).seq)

        async def leader_after_more():
            goal = len(seqs) + 500
            while len(seqs) < goal:
                await asyncio.sleep(0.01)
            return (await client.info()).leader

        stop = asyncio.Event()
        async with AsyncClient(cluster.addrs) as client, asyncio.TaskGroup() as tasks:
            for _ in range(200):
                tasks.create_task(count())
            await asyncio.to_thread(cluster.kill_and_restart, await leader_after_more())
            await asyncio.to_thread(cluster.pause, paused := await leader_after_more())
            await leader_after_more()
            cluster.resume(paused)
            await leader_after_more()
            stop.set()

    asyncio.run(send())
    assert sorted(seqs) == list(range(1, len(seqs) + 1))
    with Client(cluster.addrs) as client:
        assert int(client.get(0, "n").value) == len(seqs)
