"""`cluster replace` should exit with 0 only if a replacement took place, since the manual then has
the old directory deleted.

The operator gives the two nodes in the wrong order: the blank one first, and then the one that is
to go.
"""

from rig import Cluster, call, need, run, verdict, within

cluster = Cluster(spares=1).form()
run("put", "--addr", cluster.addr, "--shard", 1, "k", "v")
going, blank = cluster.addrs[0], cluster.addrs[3]
need(
    within(30, lambda: "is blank" in str(call("status", "--addr", blank))),
    "the spare did not start",
)
done = call("cluster", "replace", blank, going, "--addr", cluster.addr, "--timeout", "20s")
members = [
    node["addr"]
    for node in run("cluster", "status", "--addr", cluster.addr)[0]["partitions"][0]["nodes"]
]
is_replaced = blank in members and going not in members
verdict(
    done.returncode != 0 or is_replaced,
    f"replace BLANK MEMBER exits {done.returncode}; the blank node is {'a' if blank in members else 'no'} member, "
    f"and the one that was to go {'still is' if going in members else 'is out'}",
)
