"""A forced recovery should leave a partition that takes commits, also while a node that an earlier
recovery left behind is running.

Two machines go down, and a recovery is forced on the third, which had missed commits. One of the
two is replaced. The other comes back, and waits with its "holds saved commits". Then the new
machine is lost, so a second recovery is forced. With `control` the machine that came back is off
during the second recovery.
"""

import sys
import time

from rig import Cluster, call, need, run, verdict, within

SURVIVOR, BACK, LOST, NEW = range(4)
cluster = Cluster(spares=1).form()
addrs, own = cluster.addrs, cluster.addrs[SURVIVOR]


def force():
    return call(
        "cluster",
        "force-recover",
        "--partition",
        0,
        "--addr",
        own,
        "--accept-data-loss",
        "--timeout",
        "10s",
    )


def write(key):
    return call("put", "--addr", own, "--timeout", "3s", "--shard", 1, key, "v")


cluster.stop(SURVIVOR)


# A disk may learn that a commit is saved only from a later record.
def knows_of_a_commit():
    run("put", "--addr", cluster.addr, "--shard", 1, "missed", "v")
    return run("observe", "--dir", cluster.dirs[BACK])[0]["seq"] > 1


need(within(20, knows_of_a_commit), "the node does not get the commits")
time.sleep(0.5)
cluster.kill(BACK)
cluster.kill(LOST)
cluster.start(SURVIVOR)
time.sleep(2)
need((first := force()).returncode == 0, f"the first recovery failed: {first.stderr}")
run("cluster", "replace", addrs[LOST], addrs[NEW], "--addr", own)
cluster.start(BACK)
need(
    within(20, lambda: any("holds saved commits" in it for it in cluster.problems()), 0.5),
    "the node is not seen to have diverged",
)
need(write("between").returncode == 0, "no commits after the first recovery")

cluster.kill(NEW)
if "control" in sys.argv:
    cluster.kill(BACK)
time.sleep(3)
second = force()
saves = within(20, lambda: write("after").returncode == 0)
read = call("get", "--addr", own, "--timeout", "3s", "--shard", 1, "between")
third = "" if saves else force().stderr
verdict(
    saves,
    f"the second recovery exits {second.returncode}; commits are saved: {saves}; a read exits {read.returncode}; a third try says: {third}",
)
