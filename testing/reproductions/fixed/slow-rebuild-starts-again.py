"""An emptied replica should be rebuilt under load even if one fetch outlasts a pin. Takes 8
minutes.
"""

import os
import shutil
import time
from contextlib import suppress

from rig import Cluster, call, need, spawn, verdict, within

# The sizes keep the ratios of docs/scale.md (2 TB on a 3 TB disk): pins may hold 15% of the data, and history 3%.
shards, rate = int(os.environ.get("SHARDS", 256)), os.environ.get("RATE", "9MiB")
seconds = int(os.environ.get("WAIT_S", 360))  # one whole fetch takes about 75 s
cluster = Cluster(
    "--memory",
    "4MiB",
    "--history",
    "18MiB",
    "--pin-cap",
    "90MiB",
    "--fetch-rate",
    rate,
    "--scrub-rate",
    0,
    shards=shards,
).form()


def mib(folder):
    total = 0
    for file in folder.glob("*"):
        with suppress(OSError):
            total += file.stat().st_size
    return total >> 20


call("bench", "--addr", cluster.addr, "--rate", 12000, "--duration", "110s", "--reads", 0)
need(within(120, cluster.healthy, 1), "the replicas did not come to agree")
size = mib(cluster.dirs[0] / "tables")
need(size >= 450, f"the load made only {size} MiB of tables, where about 600 are wanted")
load = spawn(
    "bench", "--addr", cluster.addr, "--rate", 1450, "--duration", f"{seconds + 60}s", "--reads", 0
)
time.sleep(10)
call("cluster", "drain", cluster.addrs[2], "--wait", "10s", "--addr", cluster.addr)
cluster.kill(2)
shutil.rmtree(cluster.dirs[2])
cluster.start(2)
began, before, fresh_starts = time.monotonic(), 0, 0
while (took := time.monotonic() - began) < seconds:
    time.sleep(4)
    need(load.poll() is None, "the load ended early")
    if cluster.healthy():
        verdict(True, f"{size} MiB rebuilt at {rate}/s in {took + 4:.0f} s")
    held = mib(cluster.dirs[2] / "staging") + mib(cluster.dirs[2] / "tables")
    if held < before / 2:
        fresh_starts += 1
        print(f"after {took:.0f} s it has dropped from {before} to {held} MiB", flush=True)
    before = held
verdict(
    False,
    f"{size} MiB not rebuilt at {rate}/s in {seconds} s; the fetch started again {fresh_starts} times",
)
