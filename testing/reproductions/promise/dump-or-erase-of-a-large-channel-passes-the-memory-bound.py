"""Q274: "A node stays within `--memory` plus 128 MiB".

A channel has sent one small letter to each of its 100,000 members. Then it is dumped.
`erase`, `compact` or `purge` runs that instead, and `dumps` runs four dumps at once.
`control` aims the command at another group, which has sent none.
"""

import os
import sys
import time

from pools import Pool

import shardroot
from rig import need, peak_mib, spawn, verdict, within
from shardroot import Commit

MEMBERS, STEP, MEMORY = int(os.environ.get("MEMBERS", 100_000)), 500, 128


class Roomy(Pool):
    def start(self, *nodes: int) -> None:
        for n in nodes:
            where = "--cluster", self.name, "--dir", self.dirs[n], "--listen", self.addrs[n]
            self.children[n] = spawn("serve", *where, "--memory", f"{MEMORY}MiB")


pool = Roomy(partitions=1).form()
client, node = shardroot.Client(pool.at[1]), pool.children[0]
for first in range(0, MEMBERS, STEP):
    commit = Commit()
    for n in range(first, first + STEP):
        commit.send(f"user/{n}", Commit().add("", "unread", 1))
    client.group("channel").commit(commit)
    last = client.group(f"user/{first + STEP - 1}")
    need(within(60, lambda: last.get("", "unread")), "the letters do not arrive")
client.group("other").commit(Commit().put("", "k", "v"))
time.sleep(3)
before, bound = peak_mib(node), MEMORY + 128
need(before <= bound, f"the node had {before} MiB before the command")

COMMANDS = dict(erase=["erase"], compact=["compact"], purge=["compact", "--purge"])
command = next((COMMANDS[it] for it in sys.argv if it in COMMANDS), ["dump"])
group = "other" if "control" in sys.argv else "channel"
runs = [spawn(*command, *pool.at, "--group", group) for _ in range(4 if "dumps" in sys.argv else 1)]
within(150, lambda: all(it.poll() is not None for it in runs))
peak = peak_mib(node)
verdict(
    peak <= bound,
    f"the node's peak went from {before} to {peak} MiB, and its bound is {bound}; "
    f"{command[0]} exited with {[it.poll() for it in runs]}",
)
