"""A recreation loses no letter without `--accept-data-loss` (restore.md, bug 1130).

A partition is backed up by hand. One of its groups moves away, gets a letter there, and moves back. The
sender lets go of the letter, for which `compact --group` stands in for a wait of 15 minutes. The
partition is then recreated from its backup. With `control` it is first backed up again.
"""

import shutil
import sys

from pools import Pool

from rig import TMP, call, lines, need, run, verdict, within

pool = Pool().form()
sender, receiver = pool.group_in(0, "s"), pool.group_in(1, "r")


def value(group):
    return run("get", *pool.at, "--group", group, "n")[0]["value"]


def is_copy_gone():
    return all(it["state"] == "owned" for it in run("ranges", *pool.at))


def add(by):
    return [{"op": "add", "key": "n", "by": by}]


for group in sender, receiver:
    run("put", *pool.at, "--group", group, "n", "100")
run("backup", "--dir", pool.dirs[1], "--to", TMP / "backups", "--durable")
pool.move(receiver, 0)
transfer = {"group": sender, "ops": add(-30), "send": [{"group": receiver, "ops": add(30)}]}
run("apply", *pool.at, stdin=lines([transfer]))
need(within(20, lambda: value(receiver) == "130"), "the letter did not come")
run("compact", *pool.at, "--group", sender)
pool.move(receiver, 1)
need(within(60, is_copy_gone, 0.5), "the receiver's old copy stays")
if "control" in sys.argv:
    run("backup", "--dir", pool.dirs[1], "--to", TMP / "backups", "--durable")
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
