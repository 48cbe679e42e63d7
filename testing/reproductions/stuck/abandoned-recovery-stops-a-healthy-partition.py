"""A replaced node is removed for good (P155), also if it has had a forced recovery.

Two machines are down, and the third is forced on. It dies, and the two are mended. They go on with all
commits, and the third is replaced. Now it boots. Nothing shows whether it was replaced before its
recovery or after, so the partition stops. One command must end that for good, while it still runs.
With `control` it stays off.
"""

import sys
import time

from disputes import expect_stop, keep

from rig import Cluster, call, need, run, verdict, within

cluster = Cluster("--memory", "16MiB", spares=1).form()
addrs = cluster.addrs
at = ("--addr", ",".join(addrs[1:]))
run("put", "--addr", cluster.addr, "--shard", 0, "first", "v")
cluster.kill(0)
time.sleep(8)  # It becomes a learner.
cluster.kill(1)
cluster.kill(2)
cluster.start(0)
force = (
    "cluster",
    "force-recover",
    "--partition",
    0,
    "--accept-data-loss",
    "--addr",
    addrs[0],
)
need(within(30, lambda: call(*force).returncode == 0, 0.5), "no recovery")
cluster.kill(0)
cluster.start(1, 2)
time.sleep(3)
run("put", *at, "--shard", 0, "later", "confirmed", "--timeout", "10s")
run("cluster", "replace", addrs[0], addrs[3], "--addr", addrs[1])
need(
    within(30, lambda: call("cluster", "status", *at, "--check").returncode == 0),
    "not healthy",
)
if "control" not in sys.argv:
    cluster.start(0)
    expect_stop(addrs[1])
    keep(addrs[1])
time.sleep(35)
answer = call("get", *at, "--shard", 0, "later", "--timeout", "8s")
verdict("confirmed" in answer.stdout, f"a read gives: {answer.stdout or answer.stderr}")
