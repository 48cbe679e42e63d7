"""`cluster restore` should not fall back to an older backup in silence (restore.md) when the
newest record is missing, and the lease names its root.

A refusal or a warning counts as a fix. With `control` the record is cut short instead of missing.
"""

import os
import shutil
import sys
import time

from rig import TMP, Cluster, call, need, parse, run, verdict, within

places = TMP / "places"
places.mkdir()
place = places / "partition-0"
cluster = Cluster("--backup-to", places, "--backup-every", "1s").form()
for value in ("older", "newest"):
    seq = run("put", "--addr", cluster.addr, "--shard", 1, "k", value)[0]["seq"]

    def is_backed_up():
        return any(
            it.get("seq") == seq for it in parse(call("backup", "list", "--from", place).stdout)
        )

    need(within(30, is_backed_up, 0.3), "there was no backup")
time.sleep(3)
for n in cluster.nodes:
    cluster.kill(n)
    shutil.rmtree(cluster.dirs[n])
record = max((place / "backups").glob("*.backup"))
os.truncate(record, 100) if "control" in sys.argv else record.unlink()

check = call("backup", "check", "--from", place)
cluster.start(*cluster.nodes)
restore = call("cluster", "restore", "--from", places, "--take-over")
if restore.returncode != 0 or "backup" in restore.stderr:
    verdict(True, f"check exits {check.returncode}, and the restore says: {restore.stderr}")
value = run("get", "--addr", cluster.addr, "--shard", 1, "k")[0]["value"]
verdict(
    value == "newest",
    f"check exits {check.returncode}; the restore exits 0 with no warning, and k = {value!r}",
)
