"""A node that keeps pace with its leader should vote again, also if it is always half a second
behind.

One of three disks takes 500 ms a sync, and there are 50 commits a second. That node is off for 8 s,
so it becomes a learner. Half a minute after its return, the leader dies. With `control` the load
pauses for 3 s meanwhile.
"""

import subprocess
import sys
import threading
import time
from contextlib import suppress

from rig import Cluster, call, lines, need, parse, put, spawn, verdict

cluster = Cluster().form()
slow = (cluster.leader() + 1) % 3
load = spawn("apply", "--addr", cluster.addr, stdin=subprocess.PIPE)
flowing = threading.Event()


def feed() -> None:
    with suppress(OSError, ValueError):
        for n in range(10_000):
            flowing.wait()
            load.stdin.write(lines([{"ops": [put(2, f"k{n}", "v")]}]).encode())
            load.stdin.flush()
            time.sleep(0.02)


flowing.set()
threading.Thread(target=feed, daemon=True).start()
cluster.stop(slow)
time.sleep(8)
cluster.start(slow, flags=("--fsync-delay", "500ms"))
time.sleep(15)
if "control" in sys.argv:
    flowing.clear()
time.sleep(3)
flowing.set()
time.sleep(12)
nodes = parse(call("cluster", "status", "--addr", cluster.addr, "--all").stdout)[0]["partitions"][
    0
]["nodes"]
lag = max(node["seq"] for node in nodes) - min(node["seq"] for node in nodes)
need(lag < 150, f"the slow node is {lag} commits behind")
cluster.kill(cluster.leader())
saves = (
    call("put", "--addr", cluster.addr, "--timeout", "20s", "--shard", 1, "k", "v").returncode == 0
)
verdict(
    saves,
    f"30 s after its return the node is {lag} commits behind; with the leader dead, commits are saved: {saves}",
)
