"""A replica of 0.2.0 has a gap in its history behind a reader's pin, and is upgraded. It is sound, so
`verify` must pass it, also during its first open. The node is paused once it has made its ballast.

With `crash` it is killed there and started again. With `control` it is paused after its open.
It needs release 0.2.0 as SHARDROOT_RELEASED.
"""

import os
import signal
import subprocess
import sys
import time

import rig
from rig import Cluster, call, fill, need, next_line, spawn, verdict, within

need("SHARDROOT_RELEASED" in os.environ, "set SHARDROOT_RELEASED")
current, rig.BIN = rig.BIN, os.environ["SHARDROOT_RELEASED"]
cluster = Cluster("--history", "2MiB", shards=4).form()
node = (cluster.leader() + 1) % 3
store = cluster.dirs[node]


def churn():
    fill(cluster.addr, list(range(150)), 4)
    call("compact", "--addr", cluster.addr)
    time.sleep(0.4)


def has_gap():
    numbers = {int(it.name[:10]) for it in (store / "commits").glob("*.commits")} - {0}
    return max(numbers) - min(numbers) > len(numbers) + 2


churn()
fill(cluster.addr, list(range(40)), 4)
time.sleep(0.3)
need(next_line(spawn("dump", "--dir", store, "--allow-stale", stdout=subprocess.PIPE)), "no reader")
need(within(30, lambda: churn() or has_gap()), "it left no gap")
cluster.stop(0, 1, 2)
rig.BIN = current
need(call("verify", "--dir", store).returncode == 0, "it was damaged before the upgrade")

cluster.start(node, flags=("--fsync-delay", "300ms"))
ballast = store / "ballast"
need(within(20, lambda: ballast.exists() and ballast.stat().st_size, 0.001), "no ballast")
if "control" in sys.argv:
    need(within(20, lambda: list((store / "commits").glob("*.gap"))), "no mark")
cluster.children[node].send_signal(signal.SIGSTOP)
if "crash" in sys.argv:
    cluster.kill(node)
    cluster.start(0, 1, 2)
    need(within(30, cluster.healthy), "the node did not come back")
done = call("verify", "--dir", store)
verdict(done.returncode == 0, f"verify of a sound replica exits {done.returncode} {done.stderr}")
