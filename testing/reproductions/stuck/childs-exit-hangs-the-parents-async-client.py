"""A forked child leaves its parent's client alone (P336), and `timeout` bounds a request (P328).

A task forks while others use an `AsyncClient`. The child only calls `sys.exit`. The parent's requests
must still end. With `control` the child calls `os._exit`.
"""

import subprocess
import sys

from pools import Pool

from rig import need, verdict

PROGRAM = """
import asyncio, os, signal, sys
from shardroot import AsyncClient, Commit

signal.alarm(40)
group = AsyncClient(sys.argv[1], timeout=3).group("g")

async def write():
    while True:
        await group.commit(Commit().add("lane", "n", 1))

async def main():
    await group.get("lane", "n")
    print("began", flush=True)
    writers = [asyncio.create_task(write()) for _ in range(20)]
    for forks in range(1, 41):
        await asyncio.sleep(0.05)
        if not (child := os.fork()):
            signal.alarm(2)
            os._exit(0) if "control" in sys.argv else sys.exit()
        os.waitpid(child, 0)
        if (await asyncio.wait([asyncio.create_task(group.get("lane", "n"))], timeout=15))[1]:
            print(f"after fork {forks}, a read had not ended in 15 s", flush=True)
            os._exit(1)
    os._exit(0)

asyncio.run(main())
"""

pool = Pool().form()
argv = [sys.executable, "-c", PROGRAM, pool.at[1], *sys.argv[1:]]
done = subprocess.run(argv, capture_output=True, text=True, check=False)
need("began" in done.stdout, "the client did not work")
verdict(not done.returncode, f"the program exits {done.returncode}: {done.stdout}")
