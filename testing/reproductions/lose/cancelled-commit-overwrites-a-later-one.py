"""A commit that was cancelled before any node had it should not be sent afterward, over a later
commit of the same task.

The node is down for a restart. Each task gives up on `put(key, "old")` with `asyncio.wait_for`.
When the node is back, the task saves `put(key, "new")` and holds its receipt. With `control` the
first commit has an identity, so that it joins no group.
"""

import asyncio
import sys
from contextlib import suppress
from typing import Any

from rig import TMP, free_addrs, serve, stop, verdict
from shardroot import AsyncClient, Commit, Identity, Scan

TASKS = 20
[addr] = free_addrs(1)
node, _ = serve(TMP / "store", "--shards", 8, listen=addr)


async def main() -> None:
    async with AsyncClient(addr) as client:
        await client.commit(Commit())
        stop(node)

        async def write(n: int) -> int:
            await asyncio.sleep(n / 100)
            identity = Identity(f"task-{n}", 1) if sys.argv[1:] == ["control"] else None
            with suppress(TimeoutError):
                await asyncio.wait_for(client.commit(Commit().put(0, f"k{n}", "old"), identity), 1)
            given_up.append(n)
            await back.wait()
            return (await client.commit(Commit().put(0, f"k{n}", "new"))).seq

        given_up, back = [], asyncio.Event()
        tasks = asyncio.gather(*map(write, range(TASKS)))
        while len(given_up) < TASKS:
            await asyncio.sleep(0.1)
        await asyncio.to_thread(serve, TMP / "store", listen=addr)
        await client.info()
        back.set()
        receipts = await tasks
        await asyncio.sleep(2)
        entries = (await client.scan(Scan(0))).entries
        old = [entry for entry in entries if entry.value == b"old"]
        figures.extend(
            [
                not old,
                f'all {len(receipts)} tasks hold a receipt for "new", and {len(old)} keys have "old": {old[:1]}',
            ]
        )


figures: list[Any] = []
asyncio.run(main())
verdict(*figures)
