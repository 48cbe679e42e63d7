"""A forced recovery should go on from the most complete log among the nodes that run, also if that
node takes long to open its store.

One node is off, and becomes a learner. Then one voter is lost, and the other restarts. Its store
takes over 20 s to open, here because of a slow disk. Refusing the command, or waiting, would both
do. With `control` it opens in a few seconds.
"""

import sys
import time

from rig import Cluster, call, parse, run, verdict

OPENING, STALE, LOST = range(3)
cluster = Cluster().form()
run("put", "--addr", cluster.addr, "--shard", 1, "k", "old")
time.sleep(0.5)
cluster.stop(STALE)
time.sleep(7)
saved = run("put", "--addr", cluster.addr, "--shard", 1, "k", "new")[0]["seq"]
time.sleep(3)
cluster.kill(LOST)
cluster.kill(OPENING)
cluster.start(STALE)
cluster.start(OPENING, flags=("--fsync-delay", "500ms" if "control" in sys.argv else "10s"))
time.sleep(1)
forced = call(
    "cluster", "force-recover", "--partition", 0, "--addr", cluster.addr, "--accept-data-loss"
)
read = [
    it.get("value")
    for it in parse(
        call("get", "--addr", cluster.addr, "--timeout", "5s", "--shard", 1, "k").stdout
    )
]
verdict(
    read != ["old"],
    f"seq {saved} is on a node that answers; the recovery exits {forced.returncode}, warns {forced.stderr!r}, "
    f"and the key reads {read}; status: {cluster.problems()}",
)
