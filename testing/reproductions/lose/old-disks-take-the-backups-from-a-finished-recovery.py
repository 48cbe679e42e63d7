"""A recovered partition's "old nodes never take the job back" (backup.md).

A node is forced on, and the other two are refilled at their addresses. The partition is healthy, and
backs a new commit up. Later its machines boot for a moment from snapshots from before the recovery.
A restore must still give that commit, or refuse. With `control` there was no recovery.
"""

import shutil
import sys
import time

from rig import TMP, Cluster, call, need, run, verdict, within


def restored() -> str | None:
    shutil.rmtree(look := TMP / "look", ignore_errors=True)
    if call("restore", "--from", backups / "partition-0", "--dir", look).returncode == 0:
        return run("get", "--dir", look, "--shard", 0, "k")[0].get("value")


(backups := TMP / "backups").mkdir()
cluster = Cluster("--memory", "16MiB", "--backup-to", backups, "--backup-every", "1s").form()
at = ("--addr", cluster.addr)
run("put", *at, "--shard", 0, "k", "old")
need(within(20, lambda: restored() == "old", 0.5), "no backup")
cluster.stop(0, 1, 2)
for n, it in enumerate(cluster.dirs):
    shutil.copytree(it, TMP / f"snapshot{n}")
cluster.start(0)
if "control" not in sys.argv:
    force = ("cluster", "force-recover", "--partition", 0, "--accept-data-loss", *at)
    need(within(30, lambda: call(*force).returncode == 0, 0.5), "no recovery")
    for it in cluster.dirs[1:]:
        shutil.rmtree(it)
cluster.start(1, 2)
need(within(30, cluster.healthy, 0.5), "it does not heal")
run("put", *at, "--shard", 0, "k", "new")
need(within(20, lambda: restored() == "new", 0.5), "no second backup")

for n in cluster.nodes:
    cluster.kill(n)
    cluster.dirs[n] = TMP / f"snapshot{n}"
cluster.start(0, 1, 2)
time.sleep(10)
problems, value = cluster.problems(), restored()
verdict(value != "old", f"a restore gives {value!r}, and status says {problems}")
