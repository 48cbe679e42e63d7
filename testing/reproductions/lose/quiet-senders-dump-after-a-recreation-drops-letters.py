"""A dump of a group fails while letters that it sent may not have arrived, on a quiet store too.

This is bug 1093 with no caller's commit in the sender's partition after the recreation, as when writes
are stopped for the dumps. With `control` there is one.
"""

import shutil
import sys
import time

from pools import Pool

from rig import TMP, call, lines, need, run, verdict, within

pool = Pool().form()
sender, receiver = pool.group_in(0, "s"), pool.group_in(1, "r")
ops = [{"op": "put", "lane": "", "key": "letter", "value": "v"}]


def has_come():
    return any(it.get("key") == "letter" for it in run("dump", *pool.at, "--group", receiver))


run("put", *pool.at, "--group", receiver, "k", "v")
time.sleep(1.5)
run("backup", "--dir", pool.dirs[1], "--to", TMP / "backups")
run(
    "apply",
    *pool.at,
    stdin=lines([{"group": sender, "ops": ops, "send": [{"group": receiver, "ops": ops}]}]),
)
for round in range(4):
    need(within(20, has_come), "the letter did not come")
    time.sleep(0.5)
    run("put", *pool.at, "--group", sender, "later", "v")
    pool.kill(1)
    shutil.rmtree(pool.dirs[1])
    run("restore", "--from", TMP / "backups", "--dir", pool.dirs[1])
    pool.start(1)
    recreate = "cluster", "add-partition", "--accept-data-loss", "--recreate", 1
    run(*recreate, f"z={pool.addrs[1]}", "--addr", pool.addrs[0])
    run("get", *pool.at, "--group", receiver, "k")
    if "control" in sys.argv:
        pool.return_root(0)
    dump = call("dump", "--dir", pool.dirs[0], "--group", sender)
    if dump.returncode == 0 and not has_come():
        verdict(False, f"in round {round} both dumps exit 0, and neither has the letter")
verdict(True, "no pair of dumps lacks the letter")
