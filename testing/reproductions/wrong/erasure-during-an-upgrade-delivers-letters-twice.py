"""Each letter applies once, even if a partition has nodes of 0.4.0 (SHARDROOT_0_4) and of this release.

One node is upgraded while letters of 0.4.0 wait. It must take no part until the others are, since a
node of 0.4.0 that led after it would deliver them again. They are then delivered, their sender is
erased, and the leader stops. With `control` nothing is erased.
"""

import os
import sys

from pools import Pool

import rig
from rig import call, lines, need, parse, run, stop, verdict, within

need(os.environ.get("SHARDROOT_0_4"), "SHARDROOT_0_4 is not set")
old, new = os.environ["SHARDROOT_0_4"], rig.BIN
rig.BIN = old
pool = Pool(replicas=3).form()
sender, receiver = pool.group_in(0, "s"), pool.group_in(1, "r")
rig.BIN = new


def upgrade(*nodes):
    for node in nodes:
        stop(pool.children[node])
    pool.start(*nodes)


def roles():
    found = parse(call("status", "--addr", ",".join(pool.addrs[:3]), "--partition", 0).stdout)
    return {pool.addrs.index(it["addr"]): it.get("role") for one in found for it in one["nodes"]}


def unread():
    return run("get", *pool.at, "--group", receiver, "unread")[0]["value"]


for node in pool.nodes(1):  # So that some letters wait when the leader changes.
    stop(pool.children[node])
letter = {"group": receiver, "ops": [{"op": "add", "lane": "", "key": "unread", "by": 1}]}
run("apply", *pool.at, stdin=lines([{"group": sender, "ops": [], "send": [letter]}] * 10))
upgrade(2)
if within(10, lambda: roles().get(2) in ("leader", "follower"), 0.5):
    verdict(False, "the upgraded node serves beside 0.4.0")
if not within(20, lambda: "on one release" in call("cluster", "status", *pool.at).stdout, 0.5):
    verdict(False, "nothing says why the upgraded node waits")
upgrade(0, 1)
pool.start(*pool.nodes(1))
need(within(30, lambda: unread() == "10"), "the letters did not come")
if "control" not in sys.argv:
    run("erase", *pool.at, "--group", sender)
stop(pool.children[next(node for node, role in roles().items() if role == "leader")])
run("get", *pool.at, "--group", sender, "k")
within(6, lambda: unread() == "20")
verdict(unread() == "10", f"after 10 letters the counter is {unread()}")
