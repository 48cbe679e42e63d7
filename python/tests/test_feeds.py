"""A feed gives each commit once, however its consumer waits for it."""

import asyncio
from contextlib import aclosing

import pytest

from shardroot import AsyncClient, Commit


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
