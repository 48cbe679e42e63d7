"""A recreated partition backs up to the same destination with no `--take-over` (restore.md).

A lone partition is restored to a new disk, and recreated. With `control` it only restarts.
"""

import sys
import time

from pools import Pool

from rig import TMP, need, run, verdict, volume, within

(TMP / "place").mkdir()
pool = Pool("--backup-to", TMP / "place", "--backup-every", "1s").form()
group, own = (*pool.at, "--group", pool.group_in(1)), TMP / "place/partition-1"
run("put", *group, "k", "v")
need(within(30, own.exists), "no backup is made")
time.sleep(4)
pool.kill(1)
if "control" not in sys.argv:
    pool.dirs[1] = volume("new", "ext4", "300M") / "store"
    run("restore", "--from", own, "--dir", pool.dirs[1])
pool.start(1)
if "control" not in sys.argv:
    recreate = "cluster", "add-partition", "--accept-data-loss", "--recreate", 1
    run(*recreate, f"z={pool.addrs[1]}", "--addr", pool.addrs[0])
run("put", *group, "k", "later")
time.sleep(6)
forks = [it.name for it in own.glob("fork-*")]
verdict(not forks, f"its backups' forks: {forks}")
