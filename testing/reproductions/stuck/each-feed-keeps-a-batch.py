"""Feeds that are read promptly should leave a node within --memory + 256 MiB, also when a large
commit passes.

Here 100 feeds each follow one shard and are up to date. One commit then puts 128 kB in each of the
64 shards, so all the feeds together are sent 13 MB. It needs the Python client.
"""

import asyncio
import os

import shardroot
from rig import TMP, memory_mib, need, peak_mib, serve, verdict

FEEDS, SHARDS, LIMIT = 100, 64, 128 + 256
node, addr = serve(TMP / "store", "--shards", SHARDS, "--memory", "128MiB")


def resident():
    return memory_mib(node.pid, "VmRSS")


async def main() -> tuple[int, int]:
    async def follow(at: int) -> None:
        async for batch in client.watch(0, [at % SHARDS]):
            reached[at] = int(batch.cursor.split("@")[0])

    async def all_reach(seq: int) -> None:
        for _ in range(600):
            if min(reached) >= seq:
                return
            await asyncio.sleep(0.05)
        need(False, "the feeds did not catch up")

    reached = [-1] * FEEDS
    async with shardroot.AsyncClient(addr) as client:
        feeds = [asyncio.create_task(follow(at)) for at in range(FEEDS)]
        await all_reach((await client.commit(shardroot.Commit().put(1, "k", "v"))).seq)
        before, large = resident(), shardroot.Commit()
        for shard in range(SHARDS):
            large.put(shard, "k", os.urandom(128_000))
        await all_reach((await client.commit(large)).seq)
        await asyncio.sleep(5)
        after = resident()
        for feed in feeds:
            feed.cancel()
        return before, after


before, after = asyncio.run(main())
verdict(
    peak_mib(node) <= LIMIT,
    f"with {FEEDS} feeds, one commit of 8 MB takes the node from {before} to {peak_mib(node)} MiB, "
    f"against a limit of {LIMIT}; 5 s after all have read it, it holds {after}",
)
