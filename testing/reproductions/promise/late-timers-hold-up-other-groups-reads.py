"""While one group's timers are late, "other groups do not wait" (timers.md).

Half a million timers of one workspace fall due. 3,000 of its users read it through one client, as at
a gateway. Another workspace is read through the same client, and through a second one, which shows
that the leader is not overloaded. With `control` the timers are not due.
"""

import asyncio
import contextlib
import statistics
import sys
import time

from pools import Pool

from rig import need, verdict_now
from shardroot import AsyncClient, Client, Commit, Error

addr = Pool(partitions=1, replicas=3).form().at[1]
due, later = time.monotonic() + 25, 3600 * ("control" in sys.argv)
with Client(addr) as client:
    for part in range(50):
        commit, left = Commit(), due - time.monotonic()
        need(left > 3, "the timers were not set in time")
        for n in range(10_000):
            commit.put("c/9", f"m/{part}/{n}", "v", expire_after=left + later)
        client.group("big").commit(commit)


async def read(client: AsyncClient, group: str, pause: float, times: list[float]) -> None:
    while True:
        began = time.monotonic()
        with contextlib.suppress(Error):
            await client.group(group).get("c/9", "k")
        times.append(time.monotonic() - began)
        await asyncio.sleep(pause)


async def main() -> None:
    async with AsyncClient(addr) as shared, AsyncClient(addr) as apart:
        await asyncio.sleep(due + 0.5 - time.monotonic())
        tasks = [asyncio.create_task(read(shared, "big", 2, [])) for _ in range(3000)]
        await asyncio.sleep(1)
        times: list[list[float]] = [[], []]
        for client, own in zip((shared, apart), times, strict=True):
            tasks.append(asyncio.create_task(read(client, "small", 0.05, own)))
        await asyncio.sleep(7)
        same, other = (statistics.median(it or [7]) * 1000 for it in times)
        if other > 100:
            print(f"cannot tell: the leader is overloaded, and a read takes {other:.0f} ms")
            sys.exit(2)
        verdict_now(
            same < 300,
            f"another group's median read takes {same:.0f} ms on that client, and {other:.0f} ms "
            "on a second one",
        )


asyncio.run(main())
