"""proof-of-no-effect.md: "a store says that a commit had no effect only if no attempt had one".

A commit with an `add` and a letter is saved under a bare identity, and the letter arrives. Its sender
is restored from when the counter was no number. The repeat is unknown, and the caller finds out with
`Unknown.identity`, as clients.md says. With `control`, `identity()` made the first identity.
"""

import shutil
import sys
import time

from pools import Pool

from rig import TMP, need, run, verdict, within
from shardroot import Client, Commit, Conflict, Identity, Refused, Unknown

pool = Pool().form()
name, receiver = pool.group_in(1, "s"), pool.group_in(0, "r")
commit = Commit().add("", "sent", 1).send(receiver, Commit().add("", "unread", 1))
sender = Client(pool.at[1]).group(name)
sender.commit(Commit().put("", "sent", "closed"))
time.sleep(1.5)
run("backup", "--dir", pool.dirs[1], "--to", TMP / "backups")
sender.commit(Commit().put("", "sent", "0"))
identity = sender.identity("api-7", 1) if "control" in sys.argv else Identity("api-7", 1)
sender.commit(commit, identity)
reader = Client(pool.at[1]).group(receiver)
need(within(20, lambda: reader.get("", "unread")), "the letter did not come")

pool.kill(1)
shutil.rmtree(pool.dirs[1])
run("restore", "--from", TMP / "backups", "--dir", pool.dirs[1])
pool.start(1)
run("cluster", "add-partition", "--recreate", 1, f"z={pool.addrs[1]}", "--addr", pool.addrs[0])
sender, told = Client(pool.at[1]).group(name), []
for _ in range(2):
    try:
        sender.commit(commit, identity)
        need(False, "the repeat was saved")
    except Unknown as error:
        identity = error.identity
        told.append("Unknown")
    except (Conflict, Refused) as error:
        told.append(repr(error))
verdict(told == ["Unknown"] * 2, f"its letter has arrived, and the repeats gave {told}")
