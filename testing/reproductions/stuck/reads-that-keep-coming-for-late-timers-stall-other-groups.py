"""While one group's timers are late, "other groups do not wait" (timers.md). Bug 1836 was that.

400,000 timers of one workspace fall due. Its users ask for such a key ten times a second, each read on its own,
through one client, as at a gateway. Another workspace is read every 50 ms through the same client, and through a
second one, which shows that the leader is not overloaded. With `control` the first workspace is read through a third.
"""

import asyncio
import contextlib
import sys
import time

from pools import Pool

from rig import need, verdict_now
from shardroot import AsyncClient, Client, Commit, Error

addr, now = Pool(partitions=1, replicas=3).form().at[1], time.monotonic
due = now() + 20
with Client(addr) as client:
    for part in range(40):
        commit, left = Commit(), due - now()
        need(left > 2, "the timers were not set in time")
        for n in range(10_000):
            commit.put("c/9", f"m/{part}/{n}", "v", expire_after=left)
        client.group("big").commit(commit)


async def keep_reading(client: AsyncClient, group: str, gap: float, waits: list[float]) -> None:
    async def read() -> None:
        began = now()
        with contextlib.suppress(Error):
            await client.group(group).get("c/9", "m/39/9999")
        waits.append(now() - began)

    tasks = []
    while True:
        tasks.append(asyncio.create_task(read()))
        await asyncio.sleep(gap)


async def main() -> None:
    shared, apart, third = (AsyncClient(addr) for _ in range(3))
    await asyncio.sleep(due + 0.5 - now())
    same, other = [], []
    plans = (
        (third if "control" in sys.argv else shared, "big", 0.1, []),
        (shared, "small", 0.05, same),
        (apart, "small", 0.05, other),
    )
    _tasks = [asyncio.create_task(keep_reading(*it)) for it in plans]
    await asyncio.sleep(7)
    slow, beside = (sum(wait > 0.3 for wait in it) for it in (same, other))
    if beside > 3:
        print("cannot tell: the leader is overloaded")
        sys.exit(2)
    verdict_now(
        slow < 8,
        f"{slow} of {len(same)} reads of another group took over 300 ms, and up to {max(same):.2f} s. On a second client {beside} did",
    )


asyncio.run(main())
