"""Due keys go within a few seconds, also while another partition is down (the fix of 964).

The pool has 500,000 groups. Partition 0 has given one to partition 1, and that move is over.
Partition 1 goes down, and 0's leader restarts. Twenty groups that never moved then get a key that
is due after 2 s, under a rule for all groups. With `control` partition 1 stays up.
"""

import sys
import time

from pools import Pool

from rig import call, lines, need, parse, run, stop, verdict, within

pool = Pool(replicas=3).form(linger="5m")  # The default.
watched = [pool.group_in(0, f"w{n}x") for n in range(20)]


def put(groups, key):
    ops = [{"op": "put", "lane": "l", "key": key, "value": "x"}]
    run("apply", *pool.at, stdin=lines({"group": it, "ops": ops} for it in groups))


def lifetime(key, patience):
    gets = lines({"group": it, "get": {"lane": "l", "key": key}} for it in watched)

    def left():
        return sum(it["value"] is not None for it in run("apply", *pool.at, stdin=gets))

    put(watched, key)
    began = time.monotonic()
    within(patience, lambda: not left(), 0.5)
    return left(), time.monotonic() - began


for first in range(10):
    put((f"g{n}" for n in range(first, 500_000, 10)), "name")
run("retention", "set", *pool.at, "--groups", "--keys", "typing/", "--after", "2s")
pool.move(pool.group_in(0, "leaves"), 1)
need(not lifetime("typing/1", 15)[0], "the rule does not work at all")
[status] = parse(call("cluster", "status", *pool.at).stdout)
[leader] = [it["addr"] for it in status["partitions"][0]["nodes"] if it["role"] == "leader"]
if "control" not in sys.argv:
    pool.kill(*pool.nodes(1))
stop(pool.children[pool.addrs.index(leader)])
pool.start(pool.addrs.index(leader))
kept, took = lifetime("typing/2", 15)
verdict(not kept, f"{took:.0f} s into a rule of 2 s, {kept} of 20 groups keep the key")
