"""A member that missed a replacement should leave the replaced machine alone (291, 294; P65).

It comes back while the partition's other nodes are paused. The replaced machine is by then a blank
spare, or with `store` serves a store of its own. With `control` nothing is paused. With no
catalogue such a store is closed, since nothing can show that it is not a member's.
"""

import shutil
import signal
import sys
import time

from rig import TMP, Cluster, call, run, serve, settle_doubts, verdict, within

cluster = Cluster(spares=2).form()
settle_doubts(cluster.addr, operator=False)
cluster.kill(2)
for old, new in ((2, 3), (1, 4)):
    run("cluster", "replace", cluster.addrs[old], cluster.addrs[new], "--addr", cluster.addrs[0])
cluster.kill(1)
shutil.rmtree(cluster.dirs[1])
if "store" in sys.argv:
    serve(TMP / "own", listen=cluster.addrs[1])
else:
    cluster.start(1)
time.sleep(0.5)
if "control" not in sys.argv:
    for node in (0, 3, 4):
        cluster.children[node].send_signal(signal.SIGSTOP)
cluster.start(2)


def is_disturbed():
    if "store" not in sys.argv:
        return (cluster.dirs[1] / "member").exists()
    put = call("put", "--addr", cluster.addrs[1], "--timeout", "1s", "--shard", 1, "k", "v")
    return "is no copy of that" in put.stderr


disturbed = within(30, is_disturbed)
verdict(
    not disturbed, f"the replaced machine took its former seat, or closed its store: {disturbed}"
)
