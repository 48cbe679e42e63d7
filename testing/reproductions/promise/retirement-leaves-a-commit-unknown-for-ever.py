"""P333 and P119: after `Unknown`, `commit(commit, error.identity)` finds out what happened. The
commit is saved, and its partition is then retired. With `control` its group only moves.
"""

import sys

from pools import Pool

from rig import need, run, verdict, within
from shardroot import Client, Commit, Unknown

pool = Pool("--history", "5s").form()
name, commit = pool.group_in(1), Commit().add("lane", "paid", 100)
run("put", *pool.at, "--group", name, "k", "v")
pool.kill(1)
pool.flags = ("--history", "5s", "--fsync-delay", "1s")
pool.start(1)
run("get", *pool.at, "--group", name, "--timeout", "60s", "k")

hasty, identity = Client(pool.at[1], timeout=0.6).group(name), None
hasty.get("lane", "paid")
try:
    hasty.commit(commit)
except Unknown as error:
    identity = error.identity
group = Client(pool.at[1]).group(name)
need(identity and within(20, lambda: group.get("lane", "paid")), "it was not unknown and saved")

pool.kill(1)
pool.flags = ("--history", "5s")
pool.start(1)
run("get", *pool.at, "--group", name, "--timeout", "60s", "k")
if "control" in sys.argv:
    pool.move(name, 0)
else:
    pool.retire(1)

group = Client(pool.at[1], timeout=10).group(name)
need(group.get("lane", "paid"), "the commit is gone")
try:
    receipt = group.commit(commit, identity)
except Unknown as error:
    need("retired" in str(error), str(error))
    verdict(False, f"it is still unknown: {error}")
verdict(True, f"it has its receipt: {receipt}")
