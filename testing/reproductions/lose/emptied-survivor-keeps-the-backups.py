"""A cluster backs itself up (1063). A lagging node is forced on, and dies. The other two go on with all
commits. The survivor is emptied, and rejoins at its address, so that nothing is left to replace. A
restore must then give the partition's commits. With `control` no recovery is forced.
"""

import shutil
import sys
import time

from rig import TMP, Cluster, call, need, run, verdict, within

(backups := TMP / "backups").mkdir()
cluster = Cluster("--memory", "16MiB", "--backup-to", backups, "--backup-every", "1s")
addrs = cluster.form().addrs
at = ("--addr", ",".join(addrs[1:3]))
run("put", *at, "--shard", 0, "k", "first")
time.sleep(1)
cluster.kill(0)
run("put", *at, "--shard", 0, "k", "second")
time.sleep(8)  # It becomes a learner.
cluster.kill(1)
cluster.kill(2)
if "control" not in sys.argv:
    cluster.start(0)
    force = ("cluster", "force-recover", "--partition", 0, "--accept-data-loss", "--addr", addrs[0])
    need(within(30, lambda: call(*force).returncode == 0, 0.5), "no recovery")
    time.sleep(3)
    cluster.kill(0)
cluster.start(1, 2)
run("put", *at, "--shard", 0, "k", "third")
shutil.rmtree(cluster.dirs[0])
cluster.start(0)
time.sleep(20)
print(cluster.problems(), [it["role"] for it in run("status", *at)[0]["nodes"]])
restore = call("restore", "--from", backups / "partition-0", "--dir", TMP / "look")
if restore.returncode:
    need("fork-1" in restore.stderr, restore.stderr)
    run("restore", "--from", backups / "partition-0/fork-1", "--dir", TMP / "look")
value = run("get", "--dir", TMP / "look", "--shard", 0, "k")[0]["value"]
verdict(value == "third", f"20 periods after it has rejoined, a restore gives {value!r}")
