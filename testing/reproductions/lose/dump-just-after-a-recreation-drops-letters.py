"""A dump of a group fails while letters that it sent may not have arrived (the fix of 904).

A letter arrives, and its receiver's partition is then recreated from an earlier backup, so the
letter must come again. With no writes, the sender is dumped and then the receiver, as the manual
says. If both exit 0, they must have every coin. With `control` the letter has come again first.
"""

import shutil
import sys
import time

from pools import Pool

from rig import TMP, call, lines, need, parse, run, verdict, within

pool = Pool().form()
sender, receiver = pool.group_in(0, "s"), pool.group_in(1, "r")


def add(group, by, **more):
    return {"group": group, "ops": [{"op": "add", "lane": "", "key": "coins", "by": by}], **more}


def has_come():
    return run("get", *pool.at, "--group", receiver, "coins")[0]["value"] == "130"


run("apply", *pool.at, stdin=lines([add(sender, 100), add(receiver, 100)]))
time.sleep(1.5)
run("backup", "--dir", pool.dirs[1], "--to", TMP / "backups")
run("apply", *pool.at, stdin=lines([add(sender, -30, send=[add(receiver, 30)])]))
need(within(20, has_come), "the letter did not come")

pool.kill(1)
shutil.rmtree(pool.dirs[1])
run("restore", "--from", TMP / "backups", "--dir", pool.dirs[1])
pool.start(1)
run("cluster", "add-partition", "--recreate", 1, f"z={pool.addrs[1]}", "--addr", pool.addrs[0])
if "control" in sys.argv:
    need(within(20, has_come), "the letter did not come again")
dumps = [call("dump", *pool.at, "--group", group) for group in (sender, receiver)]
if dumps[0].returncode:
    need("letters" in dumps[0].stderr, f"the dump failed: {dumps[0].stderr}")
    verdict(True, "the sender's dump is refused")
need(dumps[1].returncode == 0, f"the dump failed: {dumps[1].stderr}")
total = sum(int(it.get("value", 0)) for dump in dumps for it in parse(dump.stdout))
need(within(20, has_come), "the letter did not come again")
verdict(total == 200, f"both dumps exit 0, with {total} of 200 coins")
