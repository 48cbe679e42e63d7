"""A refused commit has had no effect. This is bug 1031 with a rollback in the place of a restore.

A commit under `identity()` is unknown, and its letter arrives. Its lone node then starts from an
earlier snapshot. The retry must not be refused. With `control` the node keeps its own disk.
With `grown` it has three copies by the time of the retry.
"""

from isolation import isolate

isolate(network=True)

import os
import shutil
import signal
import subprocess
import sys
import time

from pools import chosen_pool

from rig import TMP, call, need, parse, system, verdict, within
from shardroot import Client, Commit, Refused, Unknown


def value(group, key):
    return parse(call("get", *pool.at, "--group", group, key).stdout)[0].get("value")


def attempt(client, identity):
    transfer = Commit().add("", "debit", 1).send(receiver, Commit().add("", "credit", 1))
    try:
        return client.commit(transfer, identity=identity)
    except (Refused, Unknown) as error:
        return error


system("ip", "link", "set", "lo", "up")
pool = chosen_pool()
sender, receiver = pool.group_in(1, "s"), pool.group_in(0, "r")
first = Client(pool.at[1], timeout=1).group(sender)
first.commit(Commit().put("", "k", "v"))
identity = first.identity("app", 1)
time.sleep(1)
pool.children[1].send_signal(signal.SIGSTOP)
shutil.copytree(pool.dirs[1], TMP / "snapshot")
pool.children[1].send_signal(signal.SIGCONT)

sockets = subprocess.check_output(["ss", "-Htnp"], text=True).splitlines()
own = (it.split()[3].split(":")[1] for it in sockets if f"pid={os.getpid()}," in it)
rule = f"type filter hook output priority 0; tcp dport {{ {','.join(own)} }} drop;"
system("nft", f"table ip cut {{ chain out {{ {rule} }}; }}")
need(isinstance(attempt(first, identity), Unknown), "the reply came")
need(within(5, lambda: value(receiver, "credit")), "the letter did not come")
pool.kill(1)
if "control" not in sys.argv:
    shutil.rmtree(pool.dirs[1])
    (TMP / "snapshot").rename(pool.dirs[1])
pool.start_lone(1)
if "grown" in sys.argv:
    pool.grow(1)
second = Client(pool.at[1]).group(sender)
heard = attempt(second, identity)
if isinstance(heard, Refused):
    attempt(second, second.identity("app", 2))
    time.sleep(2)
sums = f"debit {value(sender, 'debit')}, credit {value(receiver, 'credit')}"
verdict(not isinstance(heard, Refused), f"{sums}; the retry heard {heard!r}")
