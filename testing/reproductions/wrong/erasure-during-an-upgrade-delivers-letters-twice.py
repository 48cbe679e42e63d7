"""Each letter applies once, even if a partition has nodes of 0.4.0 (SHARDROOT_0_4) and of this release.

Letters that 0.4.0 posted are delivered by an upgraded leader, and their sender is erased. That leader
stops, and a node that is still on 0.4.0 leads. With `control` nothing is erased.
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


def restart(node, release):
    stop(pool.children[node])
    rig.BIN = release
    pool.start(node)
    rig.BIN = new


def is_led_by_the_upgraded_node():
    found = parse(call("status", "--addr", ",".join(pool.addrs[:3]), "--partition", 0).stdout)
    nodes = [it for status in found for it in status["nodes"]]
    if sorted(str(it.get("role")) for it in nodes) != ["follower", "follower", "leader"]:
        return False
    [leader] = [pool.addrs.index(it["addr"]) for it in nodes if it["role"] == "leader"]
    if leader != 2:
        restart(leader, old)
    return leader == 2


def unread():
    return run("get", *pool.at, "--group", receiver, "unread")[0]["value"]


for node in pool.nodes(1):  # So that some letters wait when the leader changes.
    stop(pool.children[node])
letter = {"group": receiver, "ops": [{"op": "add", "lane": "", "key": "unread", "by": 1}]}
run("apply", *pool.at, stdin=lines([{"group": sender, "ops": [], "send": [letter]}] * 10))
restart(2, new)
need(within(60, is_led_by_the_upgraded_node, 1), "the upgraded node does not lead")
pool.start(*pool.nodes(1))
need(within(30, lambda: unread() == "10"), "the letters did not come")
if "control" not in sys.argv:
    run("erase", *pool.at, "--group", sender)
stop(pool.children[2])
run("get", *pool.at, "--group", sender, "k")
within(6, lambda: unread() == "20")
verdict(unread() == "10", f"after 10 letters the counter is {unread()}")
