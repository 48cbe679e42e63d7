"""`cluster status` says `critical` only if a partition has no leader (P368), and `force-recover`
refuses while a node leads (P172). Lost nodes that boot after a forced recovery must not change that
(P71). The catalogue is up throughout, and nothing is cut off.

The recovery's survivor is down when they boot, and the two new nodes lead. With `control` the lost
nodes stay off.
"""

import sys
import time

from rig import Cluster, call, lines, need, put, run, verdict, within

LOST, SURVIVOR, NEW, CATALOGUE = (0, 1), 2, (3, 4), (5, 6, 7)
cluster = Cluster("--memory", "16MiB", spares=5).form()
addrs = cluster.addrs
at = ("--addr", ",".join(addrs))
true = ("--addr", ",".join(addrs[n] for n in NEW))
run(
    "cluster", "add-catalogue", *(f"z{n % 3}={addrs[n]}" for n in CATALOGUE), "--addr", cluster.addr
)
force = ("cluster", "force-recover", "--partition", 0, "--accept-data-loss", *at)


def saves(key: str, *where: str) -> bool:
    commit = lines([{"ops": [put(0, key, "confirmed")]}])
    return call("apply", *where, "--partition", 0, "--timeout", "2s", stdin=commit).returncode == 0


def has_no_leader() -> bool:
    problems = run("cluster", "status", *at)[0]["problems"]
    return any((it["partition"], it["message"]) == (0, "no leader") for it in problems)


need(saves("first", *at), "the first commit failed")
cluster.kill(SURVIVOR)
time.sleep(8)  # It becomes a learner.
for n in LOST:
    cluster.kill(n)
cluster.start(SURVIVOR)
need(within(30, lambda: call(*force).returncode == 0, 0.5), "no recovery")
for old, new in zip(LOST, NEW, strict=False):
    run("cluster", "replace", addrs[old], addrs[new], *at)
cluster.stop(SURVIVOR)
need(within(20, lambda: saves("new-epoch", *true)), "the new nodes take no commit")
need(within(20, lambda: not has_no_leader()), "the new nodes have no leader")

if "control" not in sys.argv:
    cluster.start(*LOST)
    time.sleep(0.6)
if not within(20, lambda: has_no_leader() and saves("meanwhile", *true), 0.1):
    verdict(True, "the map goes on naming the partition's true nodes")
forced = call(*force).returncode == 0
time.sleep(15)
read = call("get", "--addr", addrs[CATALOGUE[0]], "--partition", 0, "--shard", 0, "new-epoch")
verdict(
    False,
    "`cluster status` says that a partition which saves commits has no leader. `force-recover` "
    f"{'passes' if forced else 'fails'}, and a confirmed key then reads {(read.stdout or read.stderr)[-60:]}",
)
