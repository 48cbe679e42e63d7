"""A feed gives each commit once, however its consumer waits for it."""

import asyncio
from contextlib import aclosing

import pytest

from conftest import Cluster, free_addr
from shardroot import AsyncClient, Client, Commit, Invalid, Unavailable


@pytest.mark.parametrize("turns", [1, 2, 50])
def test_a_feed_goes_on_after_a_wait_for_it_was_cancelled(node, turns):
    async def follow():
        async with AsyncClient(node.addr) as client, aclosing(client.watch(0)) as feed:
            seen = []
            for n in range(20):
                waiting = asyncio.ensure_future(anext(feed))
                await asyncio.sleep(0)
                # Every other wait ends before its commit is made, and the rest race their batch.
                if n % 2:
                    waiting.cancel()
                await client.commit(Commit().put(0, "k", str(n)))
                for _ in range(turns):
                    await asyncio.sleep(0)
                if not waiting.cancel() and not waiting.cancelled():
                    seen += waiting.result().changes
                await asyncio.wait([waiting])
            while len(seen) < 20:
                seen += (await anext(feed)).changes
        return [it.seq for it in seen], [it async for it in feed]

    assert asyncio.run(follow()) == (list(range(1, 21)), [])


def test_a_feed_gets_on_though_every_wait_that_must_wait_is_cancelled(node):
    async def poll():
        async with AsyncClient(node.addr) as client, aclosing(client.watch(0)) as feed:
            await client.commit(Commit().put(0, "k", "v"))
            for _ in range(6000):
                waiting = asyncio.ensure_future(anext(feed))
                await asyncio.sleep(0)
                if not waiting.cancel() and waiting.result().changes:
                    return True
                await asyncio.sleep(0.01)

    assert asyncio.run(poll())


def test_a_resumed_mirror_waits_through_an_outage_that_it_starts_in(processes, tmp_path):
    cluster = Cluster(processes, tmp_path, 2, "--groups", replicas=1)
    with Client(cluster.addrs) as client:
        cursor = next(it.cursor for it in client.mirror() if it.caught_up)
    cluster.kill(next(iter(cluster.nodes)))
    with Client(cluster.addrs, timeout=3) as client:
        assert "partition 0" in next(it.outage for it in client.mirror(cursor) if it.outage)
    # With no node at all, its addresses may be wrong.
    with Client(free_addr(), timeout=1) as client, pytest.raises(Unavailable):
        next(it for it in client.mirror(cursor) if it.outage)


def test_a_mirror_of_too_many_lanes_is_invalid(processes, tmp_path):
    cluster = Cluster(processes, tmp_path, 1, "--groups", replicas=1)
    with Client(cluster.addrs) as client, pytest.raises(Invalid, match="too large"):
        next(client.group("g").mirror(lanes=[f"{n:0200}" for n in range(2000)]))
