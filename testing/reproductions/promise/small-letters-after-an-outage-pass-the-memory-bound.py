"""Q274: "A node stays within `--memory` plus 128 MiB".

A channel posts 500 messages, each with a small letter to 600 members in another partition. That
partition is paused meanwhile, and then goes on. In `control` it is not, and each post's letters arrive first.
"""

import hashlib
import itertools
import signal
import sys
import time

from pools import Pool

import shardroot
from rig import need, peak_mib, spawn, verdict, within
from shardroot import Commit

POSTS, MEMBERS, MEMORY = 500, 600, 128


class Roomy(Pool):
    def start(self, *nodes: int) -> None:
        for n in nodes:
            where = "--cluster", self.name, "--dir", self.dirs[n], "--listen", self.addrs[n]
            self.children[n] = spawn("serve", *where, "--memory", f"{MEMORY}MiB")


pool, is_control = Roomy().form(), "control" in sys.argv
client, sender, receiver = shardroot.Client(pool.at[1]), pool.children[0], pool.children[1]
names = (f"user/{n}" for n in itertools.count())
upper = (it for it in names if hashlib.sha256(it.encode()).digest()[0] >= 128)
members = list(itertools.islice(upper, MEMBERS))
need(all(pool.locate(it) == 1 for it in members[:20]), "the members are not in partition 1")
channel = client.group(pool.group_in(0, "channel"))


def post() -> None:
    commit = Commit()
    for member in members:
        commit.send(member, Commit().add("", "unread", 1))
    channel.commit(commit)


def have(some: list[str], count: int) -> bool:
    found = (client.group(it).get("", "unread") for it in some)
    return all(it and int(it.value) == count for it in found)


post()
need(within(30, lambda: have(members, 1)), "the first letters do not arrive")
if not is_control:
    receiver.send_signal(signal.SIGSTOP)
for count in range(2, POSTS + 1):
    post()
    need(
        not is_control or within(30, lambda: have(members[-1:], count), 0.002), "they do not arrive"
    )
time.sleep(3)
before, bound = peak_mib(sender), MEMORY + 128
receiver.send_signal(signal.SIGCONT)
need(within(120, lambda: have(members, POSTS), 0.5), "the letters do not arrive")
peak = peak_mib(sender)
verdict(
    peak <= bound, f"the sender's peak went from {before} to {peak} MiB, and its bound is {bound}"
)
