"""An `AsyncClient` that is offered a little more than its 512 turns can carry should go on serving
about that much, and fail the rest. It serves nearly nothing.

Answers take 2 s, through a proxy, so the client can have 256 a second. It is offered 360, which
leaves its event loop and the node nearly idle. With `control` the callers limit themselves to 512
at once, and drop the rest. With `commit` they commit; otherwise they get.
"""

import asyncio
import collections
import subprocess
import sys
import time
from pathlib import Path

import shardroot
from rig import TMP, cleanup, need, serve, verdict

DELAY, RATE, TIMEOUT, SECONDS = 2, 360, 10, 60
# A process of its own, so that it does not compete for the client's interpreter.
PROXY = """
import signal, sys
from harness.proxy import Proxy, delay
print(Proxy(sys.argv[1], down=delay(float(sys.argv[2])), no_delay=True).addr, flush=True)
signal.pause()
"""
for arg in sys.argv[1:]:
    if "=" in arg:
        globals()[arg.split("=")[0]] = float(arg.split("=")[1])
_, addr = serve(TMP / "store", "--shards", 8)
argv = sys.executable, "-c", PROXY, addr, DELAY
proxy = cleanup.start(argv, stdout=subprocess.PIPE, cwd=Path(__file__).resolve().parents[2])
far = proxy.stdout.readline().decode().strip()


async def load():
    ends, tasks = collections.defaultdict(collections.Counter), set()

    async def one(number):
        try:
            if "commit" in sys.argv:
                await client.commit(shardroot.Commit().put(1, f"k{number}", "v"))
            else:
                await client.get(1, "k")
            end = "ok"
        except shardroot.Error as error:
            end = type(error).__name__
        ends[int(time.monotonic() - began) // 5][end] += 1

    async with shardroot.AsyncClient(far, timeout=TIMEOUT) as client:
        for _ in range(5):
            try:
                await client.get(1, "k")
                break
            except shardroot.Unavailable:
                pass
        began, cpu = time.monotonic(), time.process_time()
        for number in range(int(RATE * SECONDS)):
            await asyncio.sleep(began + number / RATE - time.monotonic())
            if "control" not in sys.argv or len(tasks) < 512:
                tasks.add(task := asyncio.create_task(one(number)))
                task.add_done_callback(tasks.discard)
        print(f"the client used {(time.process_time() - cpu) / SECONDS:.0%} of a core")
        await asyncio.gather(*tasks)
    return ends


ends = asyncio.run(load())
for at in sorted(ends):
    print(5 * at, dict(ends[at]))
most, last = 512 / DELAY, int(SECONDS) // 5
need(ends[1]["ok"] > most, "it never served")
rate = sum(ends[at]["ok"] for at in range(last - 3, last)) / 15
verdict(
    rate > most / 2,
    f"in the last 15 s it served {rate:.0f} a second, of the {most:.0f} that it can",
)
