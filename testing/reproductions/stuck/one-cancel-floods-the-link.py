"""Cancelling one commit of an `AsyncClient` must not fail the others.

A link carries 250 kB a second. A hundred tasks commit 4 kB each at once, and one of them is
cancelled after 50 ms. Meanwhile 200 tiny commits a second are made, for 5 s. With `control` none is
cancelled.
"""

import asyncio
import os
import sys
import time
from collections import Counter
from pathlib import Path

from rig import TMP, need, serve, verdict
from shardroot import AsyncClient, Commit

from harness.proxy import Proxy, Throttle

RATE = 250_000
_, addr = serve(TMP / "store", "--shards", 8)
proxy = Proxy(addr, link := Throttle(RATE), chunk=1 << 15, no_delay=True)


async def main() -> Counter[str]:
    async with AsyncClient(proxy.addr, timeout=10) as client:
        await client.info()
        tasks = [
            asyncio.create_task(client.commit(Commit().put(0, f"k{n}", os.urandom(4000))))
            for n in range(100)
        ]
        await asyncio.sleep(0.05)
        if "control" not in sys.argv:
            need(tasks.pop(0).cancel(), "the commit was too quick")
        for n in range(1000):
            tasks.append(asyncio.create_task(client.commit(Commit().put(1, f"k{n}", "v"))))
            await asyncio.sleep(0.005)
        return Counter(
            type(it).__name__ for it in await asyncio.gather(*tasks, return_exceptions=True)
        )


start, outcomes = time.monotonic(), asyncio.run(main())
verdict(
    set(outcomes) == {"Receipt"},
    f"{dict(outcomes)} after {time.monotonic() - start:.0f} s, with {link.carried / 1e6:.1f} MB sent; "
    f"the client's peak memory was {int(Path('/proc/self/status').read_text().split('VmHWM:')[1].split()[0]) >> 10} MiB",
)
