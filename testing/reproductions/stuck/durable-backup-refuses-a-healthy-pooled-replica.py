"""In a pool, `backup --dir --durable` copies all that the node has saved (backup.md, the changelog).

A healthy partition of three is backed up by hand, and then gets a letter. Each of its nodes is tried
for the next backup. With `control` a client's commit follows the letter.
"""

import sys
import time

from pools import Pool

from rig import TMP, call, lines, need, run, verdict, within

pool = Pool(replicas=3).form()
sender, receiver = pool.group_in(0, "s"), pool.group_in(1, "r")
at = *pool.at, "--group", receiver


def back_up(node):
    return call("backup", "--dir", pool.dirs[node], "--to", TMP / "backups", "--durable")


run("put", *at, "n", "0")
time.sleep(2)
need(not back_up(3).returncode, "the first backup failed")
letter = {"group": receiver, "ops": [{"op": "add", "key": "n", "by": 1}]}
run("apply", *pool.at, stdin=lines([{"group": sender, "ops": [], "send": [letter]}]))
need(within(20, lambda: run("get", *at, "n")[0]["value"] == "1"), "the letter did not come")
if "control" in sys.argv:
    run("put", *at, "k", "v")
time.sleep(3)
need(not call("cluster", "status", "--check", *pool.at).returncode, "the pool is not healthy")
refusals = [done.stderr for done in map(back_up, pool.nodes(1)) if done.returncode]
verdict(not refusals, f"{len(refusals)} of 3 running copies were refused: {refusals[:1]}")
