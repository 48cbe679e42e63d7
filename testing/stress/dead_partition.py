"""One partition's outage holds up none of a client's requests to another.

    dead_partition.py [kill|pause|none] [RATE]

One Python client sends RATE requests a second to partition 1's groups, five gets to a commit, and
300 to partition 0's. Then partition 1 fails. The control is a second process with only those 300.
"""

import asyncio
import contextlib
import gc
import multiprocessing
import os
import signal
import sys
import time
from multiprocessing.connection import Connection

from pinned import CORES, PinnedPool

import shardroot
from rig import need, verdict

SECONDS = 12


async def send(groups: list[shardroot.AsyncClient], rate: int) -> float:
    """Gives the longest wait, which counts from when its request was due."""
    began, waits = time.monotonic(), [0.0]

    async def one(n: int) -> None:
        group, commit = groups[n % len(groups)], shardroot.Commit().add("l", "n", 1)
        with contextlib.suppress(shardroot.Error):
            await (group.get("l", "k") if n % 6 else group.commit(commit))
        waits.append(time.monotonic() - began - n / rate)

    async with asyncio.TaskGroup() as requests:
        for n in range(SECONDS * rate):
            if time.monotonic() < began + n / rate:
                await asyncio.sleep(0.002)
            requests.create_task(one(n))
    return max(waits)


async def call(addr: str, names: list[list[str]], rate: int, parent: Connection) -> None:
    client = shardroot.AsyncClient(addr)
    healthy, failing = ([client.group(it) for it in own] for own in names)
    for group in healthy + failing:
        await group.commit(shardroot.Commit().put("l", "k", "v"))
    parent.send("ready")
    others = asyncio.create_task(send(failing, rate))
    parent.send(await send(healthy, 300))
    others.cancel()
    os._exit(0)


def caller(addr: str, names: list[list[str]], rate: int, parent: Connection) -> None:
    # Two cores, for its event loop and its network thread. No pause may be the collector's.
    os.sched_setaffinity(0, CORES[2:])
    gc.disable()
    asyncio.run(call(addr, names, rate, parent))


how, rate = sys.argv[1:] + ["kill", "4000"][len(sys.argv) - 1 :]
pool, names = PinnedPool(partitions=2).form(), [[], []]
for name in (f"g{n}" for n in range(40)):
    names[pool.locate(name)].append(name)
ends = []
for own_rate in (int(rate), 0):
    end, childs = multiprocessing.Pipe()
    args = (pool.addrs[0], names, own_rate, childs)
    multiprocessing.get_context("fork").Process(target=caller, args=args, daemon=True).start()
    ends.append(end)
need(all(it.poll(60) and it.recv() for it in ends), "a caller failed")
time.sleep(3)
for n in pool.nodes(1) if how != "none" else ():
    pool.children[n].send_signal(signal.SIGKILL if how == "kill" else signal.SIGSTOP)
if not ends[0].poll(SECONDS + 120):
    verdict(False, "the client was still frozen 120 s after its last request was due")
worst, usual = (1e3 * it.recv() for it in ends)
need(usual < 250, f"the control itself waited {usual:.0f} ms")
figures = f"the healthy partition's longest wait is {worst:.0f} ms, and {usual:.0f} in the control"
verdict(worst < max(10 * usual, 250), figures)
