"""A letter between two partitions' newest backups applies once after a restore (the fix of 905).

The receiver's partition makes its last backup. A letter arrives, its receiver is erased, and the
sender's partition is backed up. The cluster is lost and restored, which undoes the erasure. The
sender has its debit, so the receiver must get the letter. With `control` nothing is erased.
"""

import shutil
import sys
import time

from pools import Pool

from rig import TMP, call, lines, need, parse, run, stop, verdict, within

(place := TMP / "backups").mkdir()
pool = Pool("--backup-to", place, "--backup-every", "1s").form()
sender, receiver = pool.group_in(0), pool.group_in(1)


def add(group, by, **more):
    ops = [{"op": "add", "lane": "l", "key": "coins", "by": by}]
    return {"group": group, "ops": ops, **more}


def coins(group):
    return int(run("get", *pool.at, "--group", group, "--lane", "l", "coins")[0]["value"])


def await_backup(partition, group):
    seq = run("put", *pool.at, "--group", group, "--lane", "l", "time", time.time())[0]["seq"]

    def is_there():
        listed = parse(call("backup", "list", "--from", place / f"partition-{partition}").stdout)
        return any(it.get("seq", 0) >= seq for it in listed)

    need(within(30, is_there, 0.3), "there was no backup")


run("apply", *pool.at, stdin=lines([add(sender, 100), add(receiver, 100)]))
await_backup(1, receiver)
await_backup(0, sender)
stop(pool.children[1])  # Its next backup is not due before the loss.
pool.flags = ()
pool.start(1)
run("apply", *pool.at, stdin=lines([add(sender, -30, send=[add(receiver, 30)])]))
need(within(30, lambda: coins(receiver) == 130), "the letter did not arrive")
if "control" not in sys.argv:
    run("erase", *pool.at, "--group", receiver)
time.sleep(2)
await_backup(0, sender)
time.sleep(2)
pool.kill()
for folder in pool.dirs:
    shutil.rmtree(folder)
pool.flags = ()
pool.start(*range(len(pool.addrs)))
done = call("cluster", "restore", "--from", place, pool.topology, "--take-over")
if done.returncode:
    need("letter" in done.stderr, f"the restore failed: {done.stderr}")
    verdict("control" not in sys.argv, f"the restore is refused: {done.stderr}")
verdict(
    within(20, lambda: coins(sender) + coins(receiver) == 200, 0.5),
    f"the restore exits 0 with no --accept-data-loss; of 200 coins, "
    f"the sender has {coins(sender)} and the receiver {coins(receiver)}",
)
