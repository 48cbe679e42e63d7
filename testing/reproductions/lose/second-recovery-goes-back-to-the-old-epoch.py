"""A forced recovery should go on from the most complete log among the nodes that run, and not from
one that an earlier recovery left behind.

Two machines go down, and a recovery is forced on the third, which had missed 300 commits. One of
the two is replaced, and commits are saved. The other comes back, and waits with its "holds saved
commits". Then the first survivor is lost, and a second recovery is forced through the new member,
which has every commit since the first. With `control` the machine that came back is off for that.
"""

import sys
import time

from rig import Cluster, call, lines, need, parse, put, run, verdict, within

SURVIVOR, BACK, LOST, NEW = range(4)
cluster = Cluster(spares=1).form()
addrs = cluster.addrs


def force(node):
    return call(
        "cluster",
        "force-recover",
        "--partition",
        0,
        "--addr",
        addrs[node],
        "--accept-data-loss",
        "--timeout",
        "10s",
    )


def value(addr):
    return [
        it.get("value")
        for it in parse(call("get", "--addr", addr, "--timeout", "5s", "--shard", 1, "k").stdout)
    ]


cluster.stop(SURVIVOR)
run(
    "apply",
    "--addr",
    cluster.addr,
    "--in-flight",
    1,
    stdin=lines({"ops": [put(1, "k", "given up")]} for _ in range(300)),
)
time.sleep(0.5)
cluster.kill(BACK)
cluster.kill(LOST)
cluster.start(SURVIVOR)
time.sleep(2)
need(force(SURVIVOR).returncode == 0, "the first recovery failed")
run("cluster", "replace", addrs[LOST], addrs[NEW], "--addr", addrs[SURVIVOR])
cluster.start(BACK)
need(
    within(20, lambda: any("holds saved commits" in it for it in cluster.problems()), 0.5),
    "the node is not seen to have diverged",
)
run("put", "--addr", addrs[SURVIVOR], "--shard", 1, "k", "new")
need(value(addrs[NEW]) == ["new"], "the new member lacks the commit")

cluster.kill(SURVIVOR)
if "control" in sys.argv:
    cluster.kill(BACK)
time.sleep(3)
second = force(NEW)
if second.returncode:
    verdict(value(addrs[NEW]) != ["given up"], f"refused: {second.stderr}")
leader = parse(second.stdout)[0]["leader"]
read = value(leader)
verdict(
    read == ["new"],
    f"'new' was saved on node {NEW}, which runs; the second recovery exits 0, node {addrs.index(leader)} leads, "
    f"and the key reads {read}",
)
