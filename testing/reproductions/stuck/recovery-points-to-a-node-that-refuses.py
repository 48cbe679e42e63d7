"""`force-recover` should go on from some node that answers, or say what to do.

C is down. B is being replaced by D, which is half way through its replay when A and B are lost. C
returns. In the control D is off too.
"""

import sys
import time

from rig import Cluster, call, fill, kill, need, run, spawn, verdict, within

A, B, C, D = range(4)
cluster = Cluster("--fetch-rate", "4MiB", spares=1).form()
addrs = cluster.addrs
run("put", "--addr", cluster.addr, "--shard", 0, "k", "v")
time.sleep(0.5)
cluster.kill(C)
fill(cluster.addr, list(range(2000)), 8)
time.sleep(6)  # C is demoted
replace = spawn("cluster", "replace", "--addr", cluster.addr, addrs[B], addrs[D])
need(within(20, lambda: (cluster.dirs[D] / "replica").exists()), "the replacement did not begin")
time.sleep(3)
kill(replace), cluster.kill(A), cluster.kill(B)
if "control" in sys.argv:
    cluster.kill(D)
cluster.start(C)
time.sleep(3)
errors = []
for seeds in (addrs[C], addrs[D], f"{addrs[C]},{addrs[D]}"):
    done = call(
        "cluster",
        "force-recover",
        "--partition",
        0,
        "--addr",
        seeds,
        "--accept-data-loss",
        "--timeout",
        "10s",
    )
    if done.returncode == 0:
        verdict(True, done.stdout)
    print(done.stderr, file=sys.stderr)
    errors.append(done.stderr)
verdict(False, f"refused through either node: {errors[-1]}")
