"""A caller "that keeps a fixed number of requests in flight" does not count as overload. Beside other
groups, a heavy one has about 2 MiB under way, "and the rest wait in the client".

200 tasks each put 64 kB in turn, which is 13 MB in flight, on disks whose syncs take 10 ms. Ten other
groups commit lightly on that client. With `control` they do not.
"""

import asyncio
import os
import sys
import time
from collections import Counter

from pools import Pool

from rig import need, verdict
from shardroot import AsyncClient, Commit, Refused

delay = os.environ.get("DELAY", "10ms")
pool = Pool("--history", "16MiB", "--fsync-delay", delay, partitions=1, replicas=3).form()
ends = Counter()


async def main():
    async def write(group, key, value, pause):
        while time.monotonic() < end:
            try:
                await client.group(group).commit(Commit().put("c", key, value))
                ends[group, "saved"] += 1
            except Refused as refused:
                ends[group, refused.cause] += 1
                await asyncio.sleep(0.1)
            await asyncio.sleep(pause)

    async with AsyncClient(pool.at[1]) as client:
        await client.group("heavy").commit(Commit())
        end, value = time.monotonic() + 10, os.urandom(64_000)
        heavy = [write("heavy", str(n), value, 0) for n in range(200)]
        light = [write(f"g{n}", "k", "v", 0.02) for n in range(0 if "control" in sys.argv else 10)]
        await asyncio.gather(*heavy, *light)


asyncio.run(main())
saved, refused = ends["heavy", "saved"], ends["heavy", "overloaded"]
need(saved, "none was saved")
verdict(not refused, f"{refused} commits were refused as overloaded, and {saved} were saved")
