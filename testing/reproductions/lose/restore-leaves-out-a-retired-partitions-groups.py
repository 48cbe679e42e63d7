"""`cluster restore --at` must not leave out a partition that then held groups (P253, P257).

Partition 1 holds a group at some time, and is retired later. Its folder of backups is then removed.
A restore to that time, with no `--accept-data-loss`, must refuse or give the group. With `recreated`
no backup is removed: the partition is lost, recreated empty, and retired. With `control` neither
happens.
"""

import shutil
import sys
import time
from datetime import UTC, datetime

from pools import Pool

from rig import TMP, call, free_addrs, lines, need, parse, run, verdict, within

(place := TMP / "backups").mkdir()
pool = Pool("--backup-to", place, "--backup-every", "1s", "--history", "5s").form()
group = pool.group_in(1)
run("put", *pool.at, "--group", pool.group_in(0), "--lane", "l", "k", "v")
puts = [{"op": "put", "lane": "l", "key": f"k{n}", "value": "v"} for n in range(200)]
run("apply", *pool.at, stdin=lines({"group": group, "ops": [it]} for it in puts))
time.sleep(3)
moment = datetime.now(UTC).isoformat()
time.sleep(4)
if "recreated" in sys.argv:
    pool.kill(1)
    pool.addrs[1], pool.dirs[1] = free_addrs(1)[0], TMP / "blank"
    pool.start(1)
    new = (f"z1={pool.addrs[1]}", "--addr", pool.addrs[0], "--accept-data-loss")
    run("cluster", "add-partition", "--groups", "--recreate", 1, *new)
    run("cluster", "retire", "--addr", pool.addrs[0], "--partition", 1)
    run("cluster", "reconcile", "--addr", pool.addrs[0], "--accept-data-loss")
pool.retire(1)
time.sleep(2)
pool.kill()
if not {"control", "recreated"} & set(sys.argv):
    shutil.rmtree(place / "partition-1")

new = Pool(partitions=1)
done = call("cluster", "restore", "--from", place, new.topology, "--take-over", "--at", moment)
if done.returncode:
    need("partition 1" in done.stderr, f"the restore failed: {done.stderr}")
    verdict(True, f"the restore is refused: {done.stderr}")
get = ("get", *new.at, "--group", group, "--lane", "l", "k0")
verdict(
    within(10, lambda: any(it["value"] for it in parse(call(*get, wrap=("timeout", 5)).stdout))),
    f"the restore exits 0 with no --accept-data-loss, says {done.stderr!r}, and lacks the group",
)
