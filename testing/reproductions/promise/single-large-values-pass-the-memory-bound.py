"""Twelve callers put one value each at a time, of up to 7 MiB, beside three feeds. Each of three copies
must stay within `--memory` plus 128 MiB. With `control` the values have 70 kB.
"""

import asyncio
import itertools
import os
import sys
import time

from pools import Pool

from rig import need, peak_mib, spawn, verdict
from shardroot import AsyncClient, Commit

MEMORY_MIB = 32  # What `Pool` gives.
SIZES = [70_000] if "control" in sys.argv else [70_000, 1 << 20, 3 << 20, 7 << 20, 7 << 20]
VALUES = itertools.cycle([os.urandom(size) for size in SIZES])
pool = Pool("--history", "64MiB", partitions=1, replicas=3, shards=16).form()
for _ in range(3):
    spawn("watch", *pool.at, "--groups")


async def write(client, n, end):
    saved = 0
    while time.monotonic() < end:
        await client.group(f"g{n % 3}").commit(Commit().put("b", f"k{n % 6}", next(VALUES)))
        saved += 1
    return saved


async def main():
    clients, end = [AsyncClient(pool.at[1]) for _ in range(12)], time.monotonic() + 30
    return sum(await asyncio.gather(*(write(it, n, end) for n, it in enumerate(clients))))


need((saved := asyncio.run(main())) > 50, "too few commits were saved")
peaks = [peak_mib(pool.children[n]) for n in range(3)]
verdict(
    max(peaks) <= MEMORY_MIB + 128,
    f"after {saved} commits the nodes peaked at {peaks} MiB, of {MEMORY_MIB + 128}",
)
