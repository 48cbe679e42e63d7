"""`cluster restore` should refuse while an old node still answers (restore.md), or else bring
the data back. It should not exit 0 and do neither.

Two of three disks are lost. The third machine comes back with its own, and nothing was committed
since the last backup. With `control` all three disks are lost.
"""

import shutil
import sys
import time

from rig import TMP, Cluster, call, need, parse, run, verdict, within

places = TMP / "places"
places.mkdir()
cluster = Cluster("--backup-to", places, "--backup-every", "2s").form()
seq = run("put", "--addr", cluster.addr, "--shard", 1, "k", "v")[0]["seq"]


def backups():
    return parse(call("backup", "list", "--from", places / "partition-0").stdout)


need(within(30, lambda: any(it.get("seq") == seq for it in backups()), 0.3), "there was no backup")
time.sleep(3)

for n in cluster.nodes:
    cluster.kill(n)
for n in cluster.nodes if "control" in sys.argv else (0, 1):
    shutil.rmtree(cluster.dirs[n])
cluster.start(*cluster.nodes)
time.sleep(5)

restore = call("cluster", "restore", "--from", places, "--take-over")
if restore.returncode != 0:
    need("control" not in sys.argv, restore.stderr)
    verdict(True, f"the command refuses: {restore.stderr}")
printed = {name: parse(restore.stdout)[0].get(name) for name in ("seq", "backup")}
read = call("get", "--addr", cluster.addr, "--shard", 1, "k", "--timeout", "20s")
is_back = read.returncode == 0 and parse(read.stdout)[0]["value"] == "v"
verdict(
    is_back,
    f"cluster restore exited 0 and printed {printed}; a read then gives {read.stdout or read.stderr}",
)
