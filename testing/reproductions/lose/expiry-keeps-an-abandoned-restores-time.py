"""A restore never falls back to an older backup by itself (1066). A plain cluster has a retention rule.
`cluster restore --at` is given a time that is too early, and a node's crash interrupts it after
partition 0. No client commits. The operator empties all the directories, as the command advises, and
restores the newest backups. Both partitions must have their newest values. `control` has no rule.
"""

import shutil
import sys
import time
from datetime import UTC, datetime

from rig import TMP, Cluster, call, kill, need, run, spawn, verdict, within


def blank() -> None:
    for n in cluster.nodes:
        cluster.kill(n)
        shutil.rmtree(cluster.dirs[n], ignore_errors=True)
    cluster.start(*cluster.nodes)


def save(key: str, value: str) -> None:
    for at in partitions:
        run("put", *at, "--shard", 0, key, value)


(backups := TMP / "backups").mkdir()
flags = ("--memory", "16MiB", "--backup-to", backups, "--backup-every", "1s")
cluster = Cluster(*flags, partitions=2).form()
partitions = [("--addr", cluster.addr, "--partition", it) for it in (0, 1)]
if "control" not in sys.argv:
    run("retention", "set", *partitions[0], "--keys", "typing/", "--after", "5s")
save("typing/ann", "yes")
save("k", "old")
time.sleep(2)
early = datetime.now(UTC).isoformat()
time.sleep(2)
save("k", "new")
time.sleep(5)
restore = ("cluster", "restore", "--from", backups, TMP / "topology.toml", "--take-over")
blank()
first = spawn(*restore, "--at", early)
need(within(60, (cluster.dirs[0] / "member").exists, 0.001), "partition 0 was not begun")
cluster.kill(3)
time.sleep(15)
kill(first)
need(not (cluster.dirs[3] / "member").exists(), "the interruption came too late")
cluster.start(3)
refusal = call(*restore)
need("empty all of their directories" in refusal.stdout + refusal.stderr, "no such advice")
blank()
if (done := call(*restore)).returncode:
    # It says that they go back to their newest backups, which is what is wanted.
    need("was recreated or restored" in done.stderr, done.stderr)
    run(*restore, "--accept-data-loss")
values = [run("get", *at, "--shard", 0, "k")[0]["value"] for at in partitions]
verdict(values == ["new", "new"], f"the restore exited with 0, and the partitions have {values}")
