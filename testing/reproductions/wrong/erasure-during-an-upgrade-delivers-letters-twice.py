"""Each letter applies once, even if its sender is erased beside nodes of SHARDROOT_PREVIOUS.

One node is upgraded while letters of that release wait. It leads, delivers them, and erases their
sender. Then an old node leads, which must not deliver them again. With `control` nothing is erased.
"""

import sys
from collections import Counter

from pools import Pool

import rig
from rig import call, lines, need, parse, run, stop, verdict, within

UPGRADED = 2
own = rig.use_previous_release()
pool = Pool(replicas=3).form()
sender, receiver = pool.group_in(0, "s"), pool.group_in(1, "r")


def leader():
    found = parse(call("status", "--addr", ",".join(pool.addrs[:3]), "--partition", 0).stdout)
    nodes = (it for one in found for it in one["nodes"] if it.get("role") == "leader")
    return next((it["addr"] for it in nodes), None)


def leads_upgraded():
    """Has any other leader hand over."""
    if (addr := leader()) not in (None, pool.addrs[UPGRADED]):
        stop(pool.children[node := pool.addrs.index(addr)])
        pool.start(node)
    return addr == pool.addrs[UPGRADED]


def unread():
    return run("get", *pool.at, "--group", receiver, "unread")[0]["value"]


def deliveries():
    """To any group, since an old node that misread an outbox would invent its receiver."""
    changes = run("watch", *pool.at, "--groups", "--from", start, "--no-follow")
    ops = ((it["group"], op) for it in changes for op in it.get("ops", ()))
    return [(group, op["key"]) for group, op in ops if group != sender]


start = run("watch", *pool.at, "--groups", "--no-follow")[-1]["cursor"]
for node in pool.nodes(1):  # So that some letters wait when the leader changes.
    stop(pool.children[node])
letter = {"group": receiver, "ops": [{"op": "add", "lane": "", "key": "unread", "by": 1}]}
run("apply", *pool.at, stdin=lines([{"group": sender, "ops": [], "send": [letter]}] * 10))
stop(pool.children[UPGRADED])
old, rig.BIN = rig.BIN, own
pool.start(UPGRADED)
rig.BIN = old
need(within(90, leads_upgraded, 2), "the upgraded node never leads")
pool.start(*pool.nodes(1))
rig.BIN = own
need(within(30, lambda: unread() == "10"), "the letters did not come")
if "control" not in sys.argv:
    run("erase", *pool.at, "--group", sender)
stop(pool.children[UPGRADED])
run("get", *pool.at, "--group", sender, "k")
within(6, lambda: deliveries() != [(receiver, "unread")] * 10, 0.5)
came = Counter(deliveries())
verdict(came == {(receiver, "unread"): 10} and unread() == "10", f"of 10 letters, {came} came")
