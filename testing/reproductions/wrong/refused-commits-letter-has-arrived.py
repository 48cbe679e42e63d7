"""restore.md: if only a sender goes back, "a retry of that commit under your own identity sends it no
second time" (P117, P19). This is bug 936's case, with the identity that the manual says to make.

If the retry is refused, the caller does as the refusal says. The receiver's counter must be 1.
With `control` the identity is a bare one, which a commit with conditions may no longer have.
"""

import shutil
import sys
import time

from pools import Pool

from rig import TMP, need, run, verdict, within
from shardroot import Client, Commit, Identity, Refused, Unknown

pool = Pool().form()
name, receiver = pool.group_in(1, "s"), pool.group_in(0, "r")
commit = Commit().put("", "message", "hello").send(receiver, Commit().add("", "unread", 1))


def unread() -> object:
    return run("get", *pool.at, "--group", receiver, "unread")[0]["value"]


run("put", *pool.at, "--group", name, "k", "v")
time.sleep(1.5)
run("backup", "--dir", pool.dirs[1], "--to", TMP / "backups")
sender = Client(pool.at[1]).group(name)
identity = Identity("api-7", 1) if "control" in sys.argv else sender.identity("api-7", 1)
sender.commit(commit, identity)
need(within(20, lambda: unread() == "1"), "the letter did not come")

pool.kill(1)
shutil.rmtree(pool.dirs[1])
run("restore", "--from", TMP / "backups", "--dir", pool.dirs[1])
pool.start(1)
run("cluster", "add-partition", "--recreate", 1, f"z={pool.addrs[1]}", "--addr", pool.addrs[0])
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
