"""A recreation loses no letter without `--accept-data-loss` (restore.md, bug 1130).

A partition is backed up by hand. One of its groups sends a letter to another, lets go of it, and
moves to another partition. The first is then recreated from the backup. `compact --group` stands in
for a wait of 15 minutes. With `control` the sender moves before it lets go.
"""

import shutil
import sys

from pools import Pool

from rig import TMP, call, lines, need, run, verdict, within

pool = Pool().form()
sender, receiver = pool.group_in(1, "s"), pool.group_in(1, "r")


def value(group):
    return run("get", *pool.at, "--group", group, "n")[0]["value"]


def add(by):
    return [{"op": "add", "key": "n", "by": by}]


for group in sender, receiver:
    run("put", *pool.at, "--group", group, "n", "100")
run("backup", "--dir", pool.dirs[1], "--to", TMP / "backups")
transfer = {"group": sender, "ops": add(-30), "send": [{"group": receiver, "ops": add(30)}]}
run("apply", *pool.at, stdin=lines([transfer]))
need(within(20, lambda: value(receiver) == "130"), "the letter did not come")
if "control" in sys.argv:
    pool.move(sender, 0)
run("compact", *pool.at, "--group", sender)
if "control" not in sys.argv:
    pool.move(sender, 0)
pool.kill(1)
shutil.rmtree(pool.dirs[1])
run("restore", "--from", TMP / "backups", "--dir", pool.dirs[1])
pool.start(1)
where = f"z={pool.addrs[1]}", "--addr", pool.addrs[0]
done = call("cluster", "add-partition", "--recreate", 1, *where)
if done.returncode and "--accept-data-loss" in done.stderr:
    verdict(True, f"it is refused: {done.stderr}")
need(not done.returncode, done.stderr)
verdict(
    within(15, lambda: int(value(sender)) + int(value(receiver)) == 200, 0.5),
    f"exit 0 with {done.stderr!r}: the sender has {value(sender)}, the receiver {value(receiver)}",
)
