"""`cluster replace` should never leave two copies of a partition in one zone, or `cluster status`
should say so.

A replacement's new node dies, and is itself replaced, as the error for that advises. The second
command gives the zone of another member. The control gives that zone with no replacement under way,
which is refused.
"""

import sys

from rig import Cluster, call, fill, kill, need, run, spawn, verdict, within

control = sys.argv[1:] == ["control"]
cluster = Cluster(spares=2).form()
old, first, second = cluster.addrs[0], cluster.addrs[3], cluster.addrs[4]
fill(cluster.addr, list(range(2000)), 8)
if not control:
    cluster.kill(3)
    cluster.start(3, flags=["--fsync-delay", "1s"])
    swap = spawn("cluster", "replace", old, first, "--addr", cluster.addr)
    need(
        within(30, lambda: any("being replaced" in problem for problem in cluster.problems())),
        "the first swap did not begin",
    )
    cluster.kill(3)
    kill(swap)
    old = first
if call("cluster", "replace", old, second, "--zone", "z1", "--addr", cluster.addr).returncode:
    verdict(True, "a second copy in one zone was refused")
within(20, cluster.healthy)
[status] = run("cluster", "status", "--addr", second)
zones = sorted(node["zone"] for node in status["partitions"][0]["nodes"])
said = [problem["message"] for problem in status["problems"] if "zone" in problem["message"]]
verdict(
    len(set(zones)) == 3 or said,
    f"replace exited 0, the zones are {zones}, and what the status says of that is {said}",
)
