"""History should stay within a quarter of `--history`, also if a dump ended while the node was
down.

A flushed log stays for the few large values in it that history needs, and the rest should be
punched out. `control` ends the dump before the stop.
"""

import base64
import os
import subprocess
import sys
import time

from rig import TMP, kill, lines, need, next_line, put, run, serve, spawn, stop, verdict, within

store, flags = TMP / "store", ("--history", "200MiB", "--memory", "1GiB", "--carry-limit", "64KiB")
node, addr = serve(store, "--shards", 4, *flags)
pool = base64.b64encode(os.urandom(1 << 20)).decode()


def write(count: int, size: int) -> None:
    run(
        "apply",
        "--addr",
        addr,
        "--in-flight",
        1,
        stdin=lines(
            {"ops": [put(n % 4, f"k{n % 40}", pool[n : n + (70_000 if n % 101 < 4 else size)])]}
            for n in range(count)
        ),
    )


def mib(folder: str) -> int:
    return sum(file.stat().st_blocks for file in (store / folder).iterdir()) >> 11


write(3200, 50_000)
dump = spawn("dump", "--dir", store, stdout=subprocess.PIPE)
need(next_line(dump), "the dump did not start")
run("compact", "--addr", addr)
time.sleep(4)
if "control" in sys.argv:
    kill(dump)
    time.sleep(12)
stop(node)
kill(dump)
node, addr = serve(store, *flags)
write(1, 10)
within(25, lambda: mib("logs") < 30, 1)
verdict(
    mib("logs") < 30 or mib("logs") + mib("commits") < 250,
    f"with --history 200MiB, commits/ has {mib('commits')} MiB and logs/ {mib('logs')}, for {mib('tables')} MiB of tables",
)
