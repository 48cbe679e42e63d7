"""A forced recovery keeps the saved commits of members that answer (failures.md, bug 1210).

A lagging node is forced on, and dies. The other two are mended, and save a commit. One of them dies, and
the first boots. The operator forces a recovery, which must keep that commit or refuse. No clock is wrong.
With `control` the first stays off.
With `replaced` it was replaced meanwhile, and the operator runs the command where that says to.
With `confirm` the operator confirms the first, which must be refused, and not be called harmless.
"""

import sys
import time

from rig import Cluster, call, need, run, verdict, within

cluster = Cluster("--memory", "16MiB", spares=1).form()
addrs = cluster.addrs
at = "--addr", ",".join(addrs[1:])
force = "cluster", "force-recover", "--partition", 0, "--accept-data-loss", "--addr"
run("put", "--addr", cluster.addr, "--shard", 0, "first", "v")
time.sleep(0.5)
cluster.kill(0)
time.sleep(8)  # It becomes a learner.
cluster.kill(1)
cluster.kill(2)
cluster.start(0)
need(within(30, lambda: call(*force, addrs[0]).returncode == 0, 0.5), "no recovery")
cluster.kill(0)
cluster.start(1, 2)
run("put", *at, "--shard", 0, "later", "confirmed")
if "replaced" in sys.argv:
    run("cluster", "replace", addrs[0], addrs[3], "--addr", addrs[1])
    need(within(30, lambda: not call("cluster", "status", *at, "--check").returncode), "unhealthy")
time.sleep(1)
cluster.kill(2)
cluster.kill(3)
if "control" not in sys.argv:
    cluster.start(0)
time.sleep(12)
print(problems := cluster.problems())
if "confirm" in sys.argv:
    done = call("cluster", "confirm", addrs[0], "--addr", addrs[1])
    if not done.returncode or "loses nothing" in str(problems):
        verdict(False, f"confirm exits {done.returncode}, after {problems}")
done = call(*force, addrs[1])
if "run this there" in done.stderr:
    print(done.stderr)
    done = call(*force, addrs[0])
if "nothing was changed" in done.stderr:
    print(done.stderr)
    cluster.kill(0)
    time.sleep(1)
    done = call(*force, addrs[1])
if done.returncode:
    verdict(False, f"no way out: {done.stderr}")
time.sleep(8)
print(done.stdout, done.stderr, cluster.problems())
print(call("get", "--dir", cluster.dirs[1], "--shard", 0, "later").stdout)
answer = run("get", "--addr", cluster.addr, "--shard", 0, "later")[0]
verdict(answer["value"] == "confirmed", f"the recovery exits 0, and a read gives {answer}")
