"""A dump of a group fails while letters that it sent may not have arrived, with `--dir` too.

A letter arrives, and its receiver's partition is recreated from an earlier backup. As soon as that
serves, the sender's directory is dumped, and then the receiver. If both exit 0, the receiver must have
the letter. With `control` it has come again first.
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
    pool.kill(1)
    shutil.rmtree(pool.dirs[1])
    run("restore", "--from", TMP / "backups", "--dir", pool.dirs[1])
    pool.start(1)
    recreate = "cluster", "add-partition", "--accept-data-loss", "--recreate", 1
    run(*recreate, f"z={pool.addrs[1]}", "--addr", pool.addrs[0])
    run("get", *pool.at, "--group", receiver, "k")
    if "control" in sys.argv:
        need(within(20, has_come), "the letter did not come again")
        time.sleep(0.5)
    pool.return_root(0)
    dump = call("dump", "--dir", pool.dirs[0], "--group", sender)
    if dump.returncode:
        need("control" not in sys.argv, f"the dump failed: {dump.stderr}")
    elif not has_come():
        verdict(False, f"in round {round} both dumps exit 0, and neither has the letter")
verdict(True, "no pair of dumps lacks the letter")
