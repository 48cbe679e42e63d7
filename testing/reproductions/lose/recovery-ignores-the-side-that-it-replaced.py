"""`force-recover` refuses if an earlier one "has parted the nodes that answer" (failures.md, 1216).

A lagging node is forced on, replaces a lost one, and dies with its new peer. The two lost ones are
mended, and save a commit. One dies, and the first boots. The operator forces a recovery at the other,
which must keep that commit or refuse. With `control` it is the dead one that was replaced.
With `refusal` it ends before it looks for a way out. With `keep` that is `--keep`, beside the first.
"""

import sys
import time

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
run("cluster", "replace", addrs[2 if "control" in sys.argv else 1], addrs[3], "--addr", addrs[0])
time.sleep(1)
cluster.kill(0)
cluster.kill(3)
cluster.start(1, 2)
run("put", "--addr", ",".join(addrs[1:3]), "--shard", 0, "later", "confirmed")
time.sleep(0.5)
cluster.kill(2)
cluster.start(0)
time.sleep(10)
again = *force, addrs[1], "--one-copy"
done = call(*again, f"--off={addrs[2]},{addrs[3]}")
print(done.stdout, done.stderr)
if "refusal" in sys.argv:
    verdict("nothing was changed" in done.stderr, f"it exits with {done.returncode}")
if "keep" in sys.argv:
    done = call(*again, f"--off={addrs[2]},{addrs[3]}", "--keep", addrs[1])
elif "nothing was changed" in done.stderr:
    cluster.kill(0)
    time.sleep(1)
    done = call(*again, f"--off={addrs[0]},{addrs[2]},{addrs[3]}")
if done.returncode:
    verdict(False, f"no way out: {done.stderr}")
need(cluster.children[1].poll() is None, "the node that has the commit has ended")
print(cluster.problems())
answer = run("get", "--addr", cluster.addr, "--shard", 0, "later")[0]
verdict(answer["value"] == "confirmed", f"the recovery exits 0, and a read gives {answer}")
