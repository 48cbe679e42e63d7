"""After a forced recovery old nodes get errors, unless they are cut off (P71). Here nothing is cut off.
Two lost machines boot after they were replaced, and fetch a map that names other nodes. They must
not save commits in the old history, nor have the cluster send new clients to them.

The recovery's survivor is down at that moment, and the two new nodes lead. With `control` it is up.
With `catalogue`, the cluster has one, and it is down while they boot.
"""

import sys
import time

from rig import Cluster, call, lines, need, put, run, verdict, within

LOST, SURVIVOR, OTHER, NEW, CATALOGUE = (0, 1), 2, 3, (6, 7), (8, 9, 10)
has_catalogue = "catalogue" in sys.argv
cluster = Cluster("--memory", "16MiB", partitions=2, spares=2 + 3 * has_catalogue).form()
addrs = cluster.addrs
at = ("--addr", addrs[OTHER])  # A node of partition 1, which never fails.
true = ("--addr", ",".join(addrs[n] for n in NEW))
if has_catalogue:
    run("cluster", "add-catalogue", *(f"z{n % 3}={addrs[n]}" for n in CATALOGUE), *at)


def saves(key: str, *where: str) -> bool:
    commit = lines([{"ops": [put(0, key, "confirmed")]}])
    return call("apply", *where, "--partition", 0, "--timeout", "2s", stdin=commit).returncode == 0


def has(key: str) -> bool:
    done = call("get", *true, "--partition", 0, "--shard", 0, key)
    need(done.stdout, f"a read failed: {done.stderr}")
    return "confirmed" in done.stdout


need(saves("first", *at), "the first commit failed")
cluster.kill(SURVIVOR)
time.sleep(8)  # It becomes a learner.
for n in LOST:
    cluster.kill(n)
cluster.start(SURVIVOR)
force = ("cluster", "force-recover", "--partition", 0, "--accept-data-loss", *at)
need(within(30, lambda: call(*force).returncode == 0, 0.5), "no recovery")
for old, new in zip(LOST, NEW, strict=False):
    run("cluster", "replace", addrs[old], addrs[new], *at)
need(within(30, lambda: call("cluster", "status", *at, "--check").returncode == 0), "not healthy")

if "control" not in sys.argv:
    cluster.stop(SURVIVOR)
for n in CATALOGUE * has_catalogue:
    cluster.kill(n)
need(within(20, lambda: saves("new-epoch", *true)), "the new nodes take no commit")
for n in LOST:
    cluster.start(n)
    time.sleep(1)

# Each client is new. It is given the cluster's first six addresses, or only partition 1's node.
seeds = {"all": ("--addr", ",".join(addrs[:6])), "other": at}
confirmed, until = [], time.monotonic() + 40
while time.monotonic() < until:
    for name, where in seeds.items():
        if saves(key := f"{name}-{time.monotonic_ns()}", *where):
            confirmed.append(key)
    time.sleep(0.5)

for n in LOST:
    cluster.kill(n)
if "control" not in sys.argv:
    cluster.start(SURVIVOR)
need(within(30, lambda: saves("last", *true)) and has("new-epoch"), "the partition is not back")
need(confirmed, "no commit was confirmed")
gone = [key for key in confirmed if not has(key)]
misled = sum(key.startswith("other") for key in gone)
verdict(
    not gone,
    f"{len(gone)} of {len(confirmed)} confirmed commits are gone, {misled} of them from clients "
    "that were given only a node of partition 1",
)
