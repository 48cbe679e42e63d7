"""Q274: "A node stays within `--memory` plus 128 MiB".

1,200 channels each post one message, with a small letter to each of 1,000 members. One client sends
those commits, one at a time. In `control`, each makes the same changes in its own lanes instead.
"""

import sys
import time

from pools import Pool

import shardroot
from rig import peak_mib, spawn, verdict
from shardroot import Commit

POSTS, MEMBERS, MEMORY = 1200, 1000, 128


class Roomy(Pool):
    def start(self, *nodes: int) -> None:
        for n in nodes:
            where = "--cluster", self.name, "--dir", self.dirs[n], "--listen", self.addrs[n]
            self.children[n] = spawn("serve", *where, "--memory", f"{MEMORY}MiB")


pool = Roomy(partitions=1).form()
client, began = shardroot.Client(pool.at[1]), time.monotonic()
for post in range(POSTS):
    commit = Commit()
    for n in range(MEMBERS):
        if "control" in sys.argv:
            commit.add(f"user/{n}", "unread", 1)
        else:
            commit.send(f"user/{n}", Commit().add("", "unread", 1))
    client.group(f"channel/{post}").commit(commit)
took = time.monotonic() - began
time.sleep(5)
peak, bound = peak_mib(pool.children[0]), MEMORY + 128
verdict(
    peak <= bound, f"{POSTS} commits in {took:.0f} s: the peak is {peak} MiB, the bound {bound}"
)
