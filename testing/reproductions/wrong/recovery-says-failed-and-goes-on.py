"""`cluster force-recover` should not say that no node could take over when one has, and only waits
for the other survivor.

One node is off while 30 MB are written. Then a voter is lost, and the first node is started. It
needs an image, which takes more than ten seconds. With `control` it fetches at full speed.
"""

import sys
import time

from rig import Cluster, call, fill, need, verdict, within

HOLDER, AWAY, LOST = range(3)
cluster = Cluster(
    "--history", "4MiB", *() if "control" in sys.argv else ("--fetch-rate", "1MiB")
).form()
cluster.stop(AWAY)
for _ in range(2):
    fill(cluster.addr, list(range(2000)), 8)
    time.sleep(4)
cluster.kill(LOST)
time.sleep(3)
cluster.start(AWAY)
time.sleep(2)
forced = call(
    "cluster", "force-recover", "--partition", 0, "--addr", cluster.addr, "--accept-data-loss"
)
saves = within(
    70,
    lambda: (
        call("put", "--addr", cluster.addr, "--timeout", "2s", "--shard", 1, "k", "v").returncode
        == 0
    ),
)
need(saves, f"the partition did not recover: {forced.stderr}")
verdict(
    forced.returncode == 0,
    f"the partition recovers with no other command, and this one exits {forced.returncode}: {forced.stderr}",
)
