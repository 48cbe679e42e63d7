"""restore.md: "A letter of that interval still applies once".

A commit with a letter, under a bare identity, is lost on the network and times out. The identity in
`Unknown` saves it. The sender is restored from before, and the caller replays the identity that it
recorded. With `control` the bare identity makes the retry too.
"""

import os
import shutil
import socket
import sys
import time
from contextlib import suppress

if "apart" not in sys.argv:
    os.execlp("unshare", "unshare", "--net", sys.executable, *sys.argv, "apart")

from pools import Pool

from rig import TMP, need, run, system, verdict, within
from shardroot import Client, Commit, Identity, Unknown

system("ip", "link", "set", "lo", "up")
pool = Pool().form()
name, receiver = pool.group_in(1, "s"), pool.group_in(0, "r")
commit = Commit().add("", "sent", 1).send(receiver, Commit().add("", "unread", 1))
client, recorded = Client(pool.at[1], timeout=3), Identity("api-7", 1)
client.group(name).commit(Commit().put("", "sent", "0"))
time.sleep(1.5)
run("backup", "--dir", pool.dirs[1], "--to", TMP / "backups")

system("nft", "add table ip t; add chain ip t c { type filter hook input priority 0; }")
for fd in os.listdir("/proc/self/fd"):
    with suppress(OSError), socket.socket(fileno=os.dup(int(fd))) as own:
        if own.family == socket.AF_INET:
            system("nft", f"add rule ip t c tcp sport {own.getsockname()[1]} drop")
try:
    client.group(name).commit(commit, recorded)
    need(False, "the commit got through")
except Unknown as error:
    identity = recorded if "control" in sys.argv else error.identity
client.close()
Client(pool.at[1]).group(name).commit(commit, identity)
reader = Client(pool.at[1]).group(receiver)
need(within(20, lambda: reader.get("", "unread")), "the letter did not come")

pool.kill(1)
shutil.rmtree(pool.dirs[1])
run("restore", "--from", TMP / "backups", "--dir", pool.dirs[1])
pool.start(1)
run("cluster", "add-partition", "--recreate", 1, f"z={pool.addrs[1]}", "--addr", pool.addrs[0])
sender = Client(pool.at[1]).group(name)
sender.commit(commit, recorded)
sender.commit(Commit().send(receiver, Commit().put("", "end", "1")))
need(within(30, lambda: reader.get("", "end")), "the last letter did not come")
sent, unread = sender.get("", "sent").value, reader.get("", "unread").value
verdict(unread == b"1", f"{int(sent)} letter was sent, and {int(unread)} applied")
