"""An AsyncClient call swallows a cancellation that was asked for while its task ran, as by Ctrl-C.

A consumer under `asyncio.run` follows the feed, and spends a moment on each batch. It gets one
SIGINT during such a moment. With `control` it awaits `asyncio.sleep(0)` after that work.
"""

import signal
import subprocess
import sys

from rig import TMP, cleanup, kill, need, serve, verdict, within

CONSUMER = """
import asyncio, sys, time
from shardroot import AsyncClient

async def main():
    async with AsyncClient(sys.argv[1]) as client:
        async for batch in client.watch(0):
            print("working", flush=True)
            time.sleep(0.2)  # Its own work on the batch.
            if sys.argv[2] == "control":
                await asyncio.sleep(0)

asyncio.run(main())
"""

_, addr = serve(TMP / "store", "--shards", 8)
mode = "control" if "control" in sys.argv else "plain"
child = subprocess.Popen(
    [sys.executable, "-c", CONSUMER, addr, mode],
    stdout=subprocess.PIPE,
    stderr=subprocess.DEVNULL,
    preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
)
cleanup.callback(kill, child)
need(all(child.stdout.readline() for _ in range(3)), "the consumer did not start")
child.send_signal(signal.SIGINT)
stopped = within(8, lambda: child.poll() is not None)
kill(child)
after = len(child.stdout.readlines())
verdict(
    stopped,
    f"the cancelled task took {after} more batches, and {'ended' if stopped else 'still ran 8 s later'}",
)
