"""clients.md: "Once a group has moved or been restored, an unsaved commit with letters is unknown."

This is bug 1031 with the identity that `Unknown` gives for a bare one. The commit's letter arrives,
its sender is restored, and the caller asks again. With `control` the client made the first identity.
"""

import shutil
import signal
import sys
import time

from pools import Pool

from rig import TMP, need, run, verdict, within
from shardroot import Client, Commit, Identity, Refused, Unknown

pool = Pool().form()
name, receiver = pool.group_in(1, "s"), pool.group_in(0, "r")
commit = Commit().put("", "message", "hello").send(receiver, Commit().add("", "unread", 1))
sender = Client(pool.at[1], timeout=0.2).group(name)
run("put", *pool.at, "--group", name, "k", "v")
time.sleep(1.5)
run("backup", "--dir", pool.dirs[1], "--to", TMP / "backups")
sender.commit(Commit().put("", "k", "w"))
pool.children[1].send_signal(signal.SIGSTOP)
time.sleep(0.05)
try:
    sender.commit(commit, None if "control" in sys.argv else Identity("api-7", 1))
except Unknown as error:
    identity = error.identity
pool.children[1].send_signal(signal.SIGCONT)
reader = Client(pool.at[1]).group(receiver)
need(within(20, lambda: reader.get("", "unread")), "the letter did not come")

pool.kill(1)
shutil.rmtree(pool.dirs[1])
run("restore", "--from", TMP / "backups", "--dir", pool.dirs[1])
pool.start(1)
run("cluster", "add-partition", "--recreate", 1, f"z={pool.addrs[1]}", "--addr", pool.addrs[0])
try:
    told = Client(pool.at[1]).group(name).commit(commit, identity)
except (Refused, Unknown) as error:
    told = error
verdict(not isinstance(told, Refused), f"its letter has arrived, and the retry gave {told!r}")
