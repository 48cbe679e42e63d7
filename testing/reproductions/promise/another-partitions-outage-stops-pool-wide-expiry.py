"""Due keys go within a few seconds, also while another partition is down (P78, P208, P72).

Partition 0 has given one group to partition 1, and that move is over. Partition 1 goes down, and
partition 0 elects another leader. A group that never moved then gets a key that is due after 2 s,
under a rule for all groups. With `control` partition 1 stays up.
"""

import sys
import time

from pools import Pool

from rig import call, lines, need, parse, run, stop, verdict, within

pool = Pool(replicas=3).form(linger="5m")  # The default.
stays, leaves = pool.group_in(0, "stays"), pool.group_in(0, "leaves")
run("retention", "set", *pool.at, "--groups", "--keys", "typing/", "--after", "2s")


def lifetime(key, patience):
    put = {"op": "put", "lane": "l", "key": key, "value": "x"}
    get = lines([{"group": stays, "get": {"lane": "l", "key": key}}])
    run("apply", *pool.at, stdin=lines([{"group": stays, "ops": [put]}]))
    began = time.monotonic()
    has_gone = within(patience, lambda: run("apply", *pool.at, stdin=get)[0]["value"] is None, 0.3)
    return has_gone, time.monotonic() - began


pool.move(leaves, 1)
need(lifetime("typing/1", 15)[0], "the rule does not work at all")

[status] = parse(call("cluster", "status", *pool.at).stdout)
[leader] = [it["addr"] for it in status["partitions"][0]["nodes"] if it["role"] == "leader"]
if "control" not in sys.argv:
    pool.kill(*pool.nodes(1))
stop(pool.children[pool.addrs.index(leader)])
pool.start(pool.addrs.index(leader))

has_gone, took = lifetime("typing/2", 60)
verdict(
    has_gone, f"a key that is due after 2 s {'went' if has_gone else 'is there'} after {took:.0f} s"
)
