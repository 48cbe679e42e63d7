"""A lone node that is killed should have caught up with its commits two seconds after it serves again.

This is a small form of `large-node-stays-behind-after-a-crash`: one core, with a quarter of that load
and all of its 4,096 logs to load. With `reads=0` it gets no reads, and with `control` it is not killed.
"""

import json
import os
import subprocess
import sys
import time

from rig import free_addrs, kill, mount, need, serve, spawn, verdict

READS = next((it.removeprefix("reads=") for it in sys.argv if it.startswith("reads=")), "5")
RATE, CORES, (ADDR,) = 6000, sorted(os.sched_getaffinity(0)), free_addrs(1)
STORE = mount("memory", "-t", "tmpfs", "tmpfs") / "store"


def start(cores: list[int]) -> subprocess.Popen[bytes]:
    wrap = ["taskset", "-c", ",".join(map(str, cores))]
    return serve(STORE, "--memory=512MiB", "--fsync-delay=1ms", listen=ADDR, wrap=wrap)[0]


node = start(CORES)
load = f"--workload sprawl --preload 600000 --rate {RATE} --reads {READS} --duration 120s"
bench = spawn("bench", "--addr", ADDR, *load.split(), stdout=subprocess.PIPE)
need(bench.stdout.readline(), "the load did not start")
if "control" not in sys.argv:
    kill(node)
    start(CORES[:1])
judged_from, waits = time.monotonic() + 3, []
for line in bench.stdout:
    # Each is of the second that has just ended. A commit that failed counts as a long wait.
    if time.monotonic() > judged_from:
        second = json.loads(line)
        waits.append(round(second["p99_ms"]) if second["commits"] else float("inf"))
    if len(waits) == 6:
        break
need(waits, "the load has ended")
verdict(max(waits) < 1000, f"commits' p99 from the third second on, in ms: {waits}")
