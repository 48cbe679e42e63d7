"""With a whole zone lost, "every partition goes on with two copies" (Q162).

One node's zone is typed `East`, and its neighbour's `east`. `cluster grow` must refuse, or place the
copies so that the pool outlives that zone. With `control` both are `east`.
"""

import sys

from rig import TMP, await_listening, call, free_addrs, kill, need, parse, spawn, verdict, within

typed = ["east", "east" if "control" in sys.argv else "East", "north", "west"]
zones, addrs = [*typed, "east", "north", "west"], free_addrs(7)
nodes = [
    spawn(
        *("serve", "--cluster", "c", "--dir", TMP / f"n{n}", "--listen", addr),
        *("--zone", zones[n], "--memory", "32MiB"),
    )
    for n, addr in enumerate(addrs)
]
if within(2, lambda: nodes[1].poll() is not None):
    verdict(True, "the node refuses its zone's name")
await_listening(*addrs)
size = "--partitions", 1, "--shards", 16, "--create"
grown = call(
    "cluster", "grow", *addrs[:4], "--cluster", "c", "--catalogue", ",".join(addrs[4:]), *size
)
if grown.returncode:
    need("east" in grown.stderr.lower(), f"grow failed: {grown.stderr}")
    verdict(True, f"it is refused: {grown.stderr}")
placed = [it["zone"] for it in parse(grown.stdout)[0]["nodes"]]
at = "--addr", ",".join(addrs[2:])
need(within(30, lambda: call("cluster", "status", *at, "--check").returncode == 0), "not healthy")


def put():
    return call("put", *at, "--group", "acme", "k", "v", "--timeout", "5s").returncode == 0


need(put(), "it takes no put")
for node, zone in zip(nodes, zones, strict=True):
    if zone.lower() == "east":
        kill(node)
is_served = within(20, put)
verdict(
    is_served,
    f"the copies are in {placed}, and `status --check` passed. Without the east, a put "
    f"{'is saved' if is_served else 'fails for 20 s'}",
)
