"""A restore does not give a recovery that nobody went on from (1021).

A lagging node is forced on, and dies. The other two go on with all commits, and replace it. The backups
must then fork, so that a restore refuses, and the fork must have the partition's commits. So must the
place, after the take-over that the refusal names. With `control` no recovery is forced.
"""

import sys
import time

from rig import TMP, Cluster, call, need, run, verdict, within


def restored(place):
    run("restore", "--from", place, "--dir", TMP / place.name)
    return run("get", "--dir", TMP / place.name, "--shard", 0, "k")[0]["value"]


(backups := TMP / "backups").mkdir()
cluster = Cluster("--memory", "16MiB", "--backup-to", backups, "--backup-every", "1s", spares=1)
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
run("cluster", "replace", addrs[0], addrs[3], *at)
time.sleep(15)
if "control" not in sys.argv:
    done = call("restore", "--from", backups / "partition-0", "--dir", TMP / "unasked")
    if "--take-over" not in done.stderr:
        verdict(False, f"a restore does not ask which side to give: {done.stdout}{done.stderr}")
    forks = sorted((backups / "partition-0").glob("fork-*"))
    if not forks or (forked := restored(forks[-1])) != "third":
        verdict(False, f"until the take-over, no backup has the last commit: {forks and forked}")
    run("backup", "--dir", cluster.dirs[1], "--to", backups / "partition-0", "--take-over")
    run("put", *at, "--shard", 0, "k", "fourth")
    time.sleep(15)
value = restored(backups / "partition-0")
latest = "third" if "control" in sys.argv else "fourth"
verdict(value == latest, f"15 periods after the last commit, a restore gives {value!r}")
