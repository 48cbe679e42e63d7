"""A partition has 40,000 groups, and two new ones a second sign up, each setting its own retention
rule. The old groups' keys must still expire under theirs: due keys go within a few seconds
(P78, P208), and a group's rule touches no other group (P209).
With `control` the new groups set no rule.
"""

import sys
import threading
import time

from pools import Caller, Pool

from rig import lines, need, run, verdict_now, within

pool = Pool(partitions=1).form()
rule = {"op": "set_retention", "keys": "m/", "after": "2s"}
put = {"op": "put", "key": "m/1", "value": "hi"}
title = {"op": "put", "key": "title", "value": "hi"}
long_rule = rule | {"after": "30d"}
run("apply", *pool.at, stdin=lines({"group": f"old{n}", "ops": [long_rule]} for n in range(40_000)))
caller, signed = Caller(*pool.at), []


def sign_up():
    ops = [title] if "control" in sys.argv else [title, long_rule]
    for n in range(300):
        signed.append("seq" in caller.ask({"group": f"new{n}", "ops": ops}))
        time.sleep(0.5)


def left():
    gets = ({"group": it, "get": {"key": "m/1"}} for it in names)
    return sum(it.get("value") is not None for it in run("apply", *pool.at, stdin=lines(gets)))


threading.Thread(target=sign_up, daemon=True).start()
names = [f"old{n}" for n in range(100)]
run("apply", *pool.at, stdin=lines({"group": it, "ops": [rule, put]} for it in names))
began = time.monotonic()
need(left() == len(names), "the keys were not written")
gone = within(50, lambda: not left(), 1)
need(all(signed), "a new group's commit failed")
verdict_now(
    gone,
    f"{time.monotonic() - began:.0f} s into a rule of 2 s, {left()} of 100 groups keep the key",
)
