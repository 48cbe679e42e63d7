"""`force-recover` refuses if an earlier one "has parted the nodes that answer" (failures.md, 1252).

A lagging node is forced on, and dies. The two lost ones are mended, replace one of themselves with a
new node, and save a commit. The other dies, and the first boots. The operator forces a recovery at the
new node, which must keep that commit, or refuse until it is told which side to keep.
With `control` no node is replaced.
"""

import sys
import time

from disputes import keep

from rig import Cluster, call, need, run, verdict, within

cluster = Cluster("--memory", "16MiB", spares=1).form()
addrs = cluster.addrs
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
run("put", "--addr", ",".join(addrs[1:3]), "--shard", 0, "second", "v")
last, off = addrs[2], addrs[1:2]
if "control" not in sys.argv:
    run("cluster", "replace", addrs[2], addrs[3], "--addr", addrs[1])
    cluster.kill(2)
    last, off = addrs[3], addrs[1:3]
run("put", "--addr", f"{addrs[1]},{last}", "--shard", 0, "later", "confirmed")
time.sleep(0.5)
cluster.kill(1)
cluster.start(0)
time.sleep(10)
done = call(*force, last, "--one-copy", f"--off={','.join(off)}")
print(addrs, done.stdout, done.stderr)
if "nothing was changed" in done.stderr:
    keep(last, "--one-copy", f"--off={','.join(off)}")
else:
    need(done.returncode == 0, done.stderr)
need(cluster.children[addrs.index(last)].poll() is None, "the node that has the commit has ended")
answer = run("get", "--addr", f"{addrs[0]},{last}", "--shard", 0, "later")[0]
verdict(answer["value"] == "confirmed", f"the recovery exits 0, and a read gives {answer}")
