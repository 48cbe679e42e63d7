"""clients.md: "Once a group has moved or been restored, an unsaved commit with letters is unknown too,
since a restore takes no letter back." This is bug 1031 once the group is back in the identity's home.

A group visits partition 0, and sends a letter there. It leaves for partition 1, which is restored
from before that visit. It moves to partition 0 again, and the commit is repeated.
With `control` that last move is left out.
"""

import shutil
import sys
import time

from pools import Pool

from rig import TMP, call, need, run, verdict, within
from shardroot import Client, Commit, Refused, Unknown

pool = Pool().form()
name, receiver = pool.group_in(1, "s"), pool.group_in(0, "r")
commit = Commit().put("", "message", "hello").send(receiver, Commit().add("", "unread", 1))


def unread() -> object:
    return run("get", *pool.at, "--group", receiver, "unread")[0]["value"]


def has_dropped() -> bool:
    return all(it["state"] == "owned" for it in run("ranges", *pool.at, "--partition", 0))


run("put", *pool.at, "--group", name, "k", "v")
time.sleep(1.5)
run("backup", "--dir", pool.dirs[1], "--to", TMP / "backups")
pool.move(name, 0)
sender = Client(pool.at[1]).group(name)
sender.commit(commit, identity := sender.identity("api-7", 1))
need(within(20, lambda: unread() == "1"), "the letter did not come")
pool.move(name, 1)
need(within(30, has_dropped), "partition 0 keeps its copy")

pool.kill(1)
shutil.rmtree(pool.dirs[1])
run("restore", "--from", TMP / "backups", "--dir", pool.dirs[1])
pool.start(1)
run("cluster", "add-partition", "--recreate", 1, f"z={pool.addrs[1]}", "--addr", pool.addrs[0])
call("cluster", "reconcile", *pool.at, "--accept-data-loss")
if "control" not in sys.argv:
    pool.move(name, 0)
sender, told = Client(pool.at[1]).group(name), "saved"
need(sender.get("", "k"), "the sender is not back")
try:
    sender.commit(commit, identity)
except Unknown as error:
    told = f"unknown ({error})"
except Refused as error:
    told = f"refused ({error})"
    sender.commit(commit, sender.identity("api-7", 2))
within(4, lambda: unread() != "1")
verdict(unread() == "1", f"the counter is {unread()}, and the retry was {told}")
