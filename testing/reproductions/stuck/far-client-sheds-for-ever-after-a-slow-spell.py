"""A service sends 100 commits of 10 kB a second to a node that is 300 ms away, which saves them with ease. Its link is
slow until the client first refuses a commit as overloaded. Then the link is as it was, and the same load must be saved
again (Q148; bug 1767). With `control` the link is never slow. With `near` the node is 100 ms away, and with `disk` it is
beside the client, and its syncs take 300 ms.
"""

import asyncio
import os
import sys
import time

from rig import TMP, need, serve, verdict
from shardroot import AsyncClient, Commit, Error

from harness.proxy import Proxy, Throttle, delay

RATE, VALUE = 100, os.urandom(10_000)
one_way = 0 if "disk" in sys.argv else 0.05 if "near" in sys.argv else 0.15
_, addr = serve(TMP / "store", *["--fsync-delay=300ms"] * ("disk" in sys.argv))
throttle = Throttle(1e10)
link = Proxy(
    addr,
    lambda it, chunks: delay(one_way)(it, throttle(it, chunks)),
    delay(one_way),
    no_delay=True,
    chunk=16 << 10,
)


async def save(client, n):
    began = time.monotonic()
    try:
        await client.commit(Commit().put(0, f"u/{n}", VALUE))
    except Error as error:
        return str(error), 0
    return None, time.monotonic() - began


async def load(client, seconds):
    tasks, began = [], time.monotonic()
    for n in range(int(seconds * RATE)):
        tasks.append(asyncio.create_task(save(client, n)))
        await asyncio.sleep(began + (n + 1) / RATE - time.monotonic())
    return tasks


async def failures(tasks):
    return [error for error, _ in await asyncio.gather(*tasks) if error]


async def main():
    client, fresh = AsyncClient(link.addr), AsyncClient(link.addr)
    need(not await failures(await load(client, 4)), "the load fails before the fault")
    slow = await load(client, 1)
    if "control" not in sys.argv:
        throttle.rate = 250_000
        while not any(it.done() and it.result()[0] for it in slow):
            need(len(slow) < 40 * RATE, "the slow link is no overload")
            slow += await load(client, 0.5)
        throttle.rate = 1e10
    await load(client, 30)
    need(all(it.done() for it in slow), "commits of the slow spell still wait")
    ours, theirs = await asyncio.gather(load(client, 10), load(fresh, 10))
    need(not await failures(theirs), "a new client fails too")
    errors, waits = await failures(ours), sorted(it.result()[1] for it in theirs)
    return not errors, (
        f"30 to 40 s after a spell of {len(slow) / RATE - 1} s, {len(errors)} of {len(ours)} commits fail. "
        f"A new client beside it saves all, in {waits[len(waits) // 2]:.2f} s each. {errors[:1]}"
    )


verdict(*asyncio.run(main()))
