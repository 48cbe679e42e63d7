"""`add-partition --recreate` should refuse a backup that has less than a running member, without
--accept-data-loss, also if that member has just been through a crash.

A backup is made, and one more commit is saved. A second later all three nodes are killed, and only
one returns. In the control they are killed 5 s later.
"""

import shutil
import sys
import time

from rig import TMP, Cluster, call, need, run, verdict

NEW = 3
cluster = Cluster(spares=3).form()
addrs = cluster.addrs
run("put", "--addr", cluster.addr, "--shard", 0, "k", "old")
time.sleep(1)
run("backup", "--dir", cluster.dirs[0], "--to", TMP / "backups")
survivor = cluster.leader()
time.sleep(3)
run("put", "--addr", cluster.addr, "--shard", 0, "k", "new")
time.sleep(5 if "control" in sys.argv else 1)
for node in range(4):
    cluster.kill(node)
survivor = (survivor + ("leader" not in sys.argv)) % 3
shutil.rmtree(cluster.dirs[NEW], ignore_errors=True)
run("restore", "--from", TMP / "backups", "--dir", cluster.dirs[NEW])
cluster.start(NEW, survivor)
time.sleep(3)
if "force" in sys.argv:  # shows that the survivor has the commit
    run("cluster", "force-recover", "--partition", 0, "--addr", cluster.addr, "--accept-data-loss")
    verdict(run("get", "--addr", cluster.addr, "--shard", 0, "k")[0]["value"] == "new", "by force")
new = [f"z{n}={addrs[NEW + n]}" for n in range(3)]
done = call("cluster", "add-partition", "--recreate", 0, "--addr", cluster.addr, *new)
if done.returncode:
    need("--accept-data-loss" in done.stderr, done.stderr)
    verdict(True, f"it refuses: {done.stderr}")
value = run("get", "--addr", addrs[NEW], "--shard", 0, "k")[0]["value"]
verdict(
    value == "new",
    f"it exits 0 with no --accept-data-loss, and reads {value!r}, though a running member holds 'new'",
)
