"""P333 and P15: after `Unknown`, `commit(commit, error.identity)` finds out what happened, and a
commit that is `Refused` is not applied. The commit is saved, its group moves, and the partition that
it has left is then recreated from an earlier backup. The group loses nothing. So the answer must be
the receipt, or `Unknown`. With `control` the partition is not recreated.
"""

import sys

from pools import Pool

from rig import TMP, await_listening, free_addrs, need, run, spawn, verdict, within
from shardroot import Client, Commit, Refused, Unknown

pool = Pool().form()
name, commit = pool.group_in(1), Commit().add("lane", "paid", 100)
run("put", *pool.at, "--group", name, "k", "v")
run("backup", "--dir", pool.dirs[1], "--to", TMP / "backup")
pool.kill(1)
pool.flags = ("--fsync-delay", "1s")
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
pool.move(name, 0)

if "control" not in sys.argv:
    pool.kill(1)
    run("restore", "--from", TMP / "backup", "--dir", TMP / "new")
    (new,) = free_addrs(1)
    spawn("serve", "--cluster", pool.name, "--dir", TMP / "new", "--listen", new)
    await_listening(new)
    run("cluster", "add-partition", "--recreate", 1, f"z={new}", *pool.at, "--accept-data-loss")
    run("cluster", "reconcile", *pool.at)

group = Client(pool.at[1]).group(name)
try:
    answer = group.commit(commit, identity)
except (Refused, Unknown) as error:
    answer = error
paid = group.get("lane", "paid")
verdict(
    not (isinstance(answer, Refused) and paid), f"the counter is {paid}, and the answer {answer!r}"
)
