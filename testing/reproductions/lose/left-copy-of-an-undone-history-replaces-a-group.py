"""A restart costs time, never a right answer. A pool is restored to before a move and some recoveries.
Before its first new backup, partition 1 is lost, and recreated by the manual. A group of partition 0
is `kept`, and takes a commit. That must outlast a plain restart of partition 0's node. With `control`,
the restored nodes have made a backup before the loss.
"""

import shutil
import sys
import time

from pools import Pool

from rig import TMP, call, run, stop, verdict


def recreate() -> None:
    pool.kill(1)
    shutil.rmtree(pool.dirs[1])
    run("restore", "--from", backups / "partition-1", "--dir", pool.dirs[1])
    pool.start(1)
    command = (
        "cluster",
        "add-partition",
        "--accept-data-loss",
        "--recreate",
        1,
        f"z={pool.addrs[1]}",
    )
    if call(*command, "--addr", pool.addrs[0]).returncode:
        verdict(not pool.flags, "the recreation was refused")
    time.sleep(4)


(backups := TMP / "backups").mkdir()
pool = Pool("--backup-to", backups, "--backup-every", "1s").form()
group = pool.group_in(0)
run("put", *pool.at, "--group", group, "k", "first")
time.sleep(4)
before = time.strftime("%FT%TZ", time.gmtime(time.time() - 1))
pool.move(group, 1)
run("put", *pool.at, "--group", group, "k", "undone")
time.sleep(3)
for _ in range(4):  # Each leap is random, and four always pass a restore's two.
    recreate()

pool.kill()
for it in pool.dirs:
    shutil.rmtree(it)
if "control" not in sys.argv:
    pool.flags = ()  # In place of a first backup that takes hours.
pool.start(*pool.children)
run("cluster", "restore", "--from", backups, pool.topology, "--take-over", "--at", before)
run("put", *pool.at, "--group", group, "k", "restored")
time.sleep(4)
recreate()

run("put", *pool.at, "--group", group, "k", "saved")
stop(pool.children[0])
pool.start(0)
value = run("get", *pool.at, "--group", group, "k")[0]["value"]
verdict(value == "saved", f"after a restart, the key is {value!r}")
