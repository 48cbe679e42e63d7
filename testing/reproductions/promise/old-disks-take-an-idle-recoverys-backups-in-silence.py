"""A recovered partition's "old nodes never take the job back" (P229).

A node is forced on, and the other two are refilled at their addresses. The partition is healthy and
backed up, and has had no commit since. Its machines boot from snapshots from before the recovery,
and take a commit. No restore may give that, then or once the right disks are back.
With `control` the snapshots never boot.
"""

import shutil
import sys
import time
from datetime import UTC, datetime

from rig import TMP, Cluster, call, need, run, verdict, within


def restored(*flags: str) -> str | None:
    shutil.rmtree(look := TMP / "look", ignore_errors=True)
    if call("restore", "--from", backups / "partition-0", "--dir", look, *flags).returncode == 0:
        return run("get", "--dir", look, "--shard", 0, "k")[0].get("value")


(backups := TMP / "backups").mkdir()
cluster = Cluster("--memory", "16MiB", "--backup-to", backups, "--backup-every", "1s").form()
at, right = ("--addr", cluster.addr), list(cluster.dirs)
run("put", *at, "--shard", 0, "k", "old")
need(within(20, lambda: restored() == "old", 0.5), "no backup")
cluster.stop(0, 1, 2)
snapshots = [shutil.copytree(it, TMP / f"snapshot{n}") for n, it in enumerate(right)]
cluster.start(0)
force = ("cluster", "force-recover", "--partition", 0, "--accept-data-loss", *at)
need(within(30, lambda: call(*force).returncode == 0, 0.5), "no recovery")
for it in right[1:]:
    shutil.rmtree(it)
cluster.start(1, 2)
need(within(30, cluster.healthy, 0.5), "it does not heal")
time.sleep(3)
cluster.stop(0, 1, 2)
if "control" not in sys.argv:
    cluster.dirs = snapshots
cluster.start(0, 1, 2)
time.sleep(8)
if "control" not in sys.argv:
    call("put", *at, "--shard", 0, "k", "stray")
time.sleep(3)
moment = datetime.now(UTC).isoformat()
time.sleep(3)
value, problems = restored(), cluster.problems()

cluster.stop(0, 1, 2)
cluster.dirs = right
cluster.start(0, 1, 2)
run("put", *at, "--shard", 0, "k", "new")
within(15, lambda: restored() == "new", 0.5)
later = restored("--at", moment)
verdict(
    "stray" not in (value, later),
    f"a restore gives {value!r}, and later --at that time {later!r}. Status said {problems}",
)
