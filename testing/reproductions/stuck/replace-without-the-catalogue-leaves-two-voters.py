"""While the catalogue is down, `cluster replace` waits (docs/operating/failures.md). It must not
make the partition weaker meanwhile: one machine that then dies costs only time, and no operator
(P59, P65, P156).

With `control`, no `replace` is run. The catalogue's outage and the dead machine are the same.
"""

import sys

from rig import Cluster, call, lines, need, put, run, verdict, within

NEW, CATALOGUE = 3, (4, 5, 6)
cluster = Cluster("--memory", "16MiB", spares=4).form()
addrs = cluster.addrs
at = ("--addr", ",".join(addrs[:4]))
run("cluster", "add-catalogue", *(f"z{n % 3}={addrs[n]}" for n in CATALOGUE), *at)


def saves() -> bool:
    commit = lines([{"ops": [put(0, "key", "value")]}])
    return call("apply", *at, "--partition", 0, "--timeout", "2s", stdin=commit).returncode == 0


need(saves(), "the first commit failed")
for n in CATALOGUE:
    cluster.kill(n)
if "control" not in sys.argv:
    # It may wait, or be refused. Node 2 is healthy, and goes on running.
    call("cluster", "replace", addrs[2], addrs[NEW], *at, "--timeout", "5s")
need(saves(), "commits stopped before any of the partition's nodes did")

cluster.kill(1)
cluster.start(*CATALOGUE)
catalogue = ("cluster", "status", *at, "--partition", "catalogue", "--check")
need(within(30, lambda: call(*catalogue).returncode == 0), "the catalogue did not return")
if within(30, saves):
    verdict(True, "commits go on without the dead machine")
problems = [it for it in cluster.problems() if "recovering" in it]
verdict(
    False, f"one machine is dead, and no commit in 30 s with the catalogue back: {problems[:1]}"
)
