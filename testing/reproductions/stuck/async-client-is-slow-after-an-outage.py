"""After an outage that outlasts its timeout, a busy `AsyncClient` should soon commit again.

A service starts 1,000 tasks a second, and each makes one commit. Its lone node is paused for 2 s
longer than the client's timeout. Most of the commits that end from 2 to 6 s after that should be
saved. With `control` the pause is 2 s.
"""

import asyncio
import signal
import sys
import time
from collections import Counter

from rig import TMP, need, serve, verdict_now
from shardroot import AsyncClient, Commit, Error

RATE, TIMEOUT = 1000, 10
BACK = 2 + (2 if "control" in sys.argv else TIMEOUT + 2)
node, addr = serve(TMP / "store", "--shards", 8)


async def load():
    async def one():
        try:
            end = bool(await client.commit(Commit().put(1, "k", "v")))
        except Error:
            end = False
        if time.monotonic() - began > BACK + 2:
            ends[end] += 1

    client, loop = AsyncClient(addr, timeout=TIMEOUT), asyncio.get_running_loop()
    await client.info()
    began, ends, tasks = time.monotonic(), Counter(), []
    loop.call_later(2, node.send_signal, signal.SIGSTOP)
    loop.call_later(BACK, node.send_signal, signal.SIGCONT)
    for number in range(RATE * (BACK + 6)):
        if (wait := began + number / RATE - time.monotonic()) > 0:
            await asyncio.sleep(wait)
        tasks.append(asyncio.create_task(one()))
    need(ends, "no commit ended")
    verdict_now(ends[True] > ends[False], f"{ends[True]} were saved, and {ends[False]} failed")


asyncio.run(load())
