"""A follower that was away for a few seconds should catch up under a light load, with any carry
limit.

All three copies have `--carry-limit 0` and the same disks, and take 600 commits a second, a small
part of what they can. A follower is stopped for 6 s. It then replays one batch for each sync, which
is just as fast as its leader cuts new ones, so it stays a learner. With MIXED=1 only that follower
has the setting, as at the first step of a rolling change, and it falls ever further behind. With
`control` all have the default limit.
"""

import os
import sys
import time

from rig import Cluster, call, need, parse, spawn, verdict, within

AWAY_S, PATIENCE_S = 6, 40
plain = [] if sys.argv[1:] == ["control"] else ["--carry-limit", 0]
cluster = Cluster(
    "--fsync-delay", "5ms", *([] if os.environ.get("MIXED") else plain), shards=16
).form()
away = (cluster.leader() + 1) % 3


def lag() -> int | None:
    nodes = [
        node
        for status in parse(call("status", "--addr", cluster.addr).stdout)
        for node in status["nodes"]
    ]
    return next((node.get("lag") for node in nodes if node["addr"] == cluster.addrs[away]), None)


load = spawn("bench", "--addr", cluster.addr, "--rate", 600, "--duration", "90s")
time.sleep(2)
cluster.stop(away)
time.sleep(AWAY_S)
cluster.start(away, flags=plain if os.environ.get("MIXED") else [])
time.sleep(1)
first, began = lag(), time.monotonic()
healed = within(PATIENCE_S, cluster.healthy, 0.5)
need(load.poll() is None, "the load ended")
took, last, problems = time.monotonic() - began + 1, lag(), cluster.problems()
verdict(
    healed,
    f"away for {AWAY_S} s at 600 commits/s, the follower was {first} commits behind, and {last} after {took:.0f} s; {problems}",
)
