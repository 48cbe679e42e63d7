"""An old disk and two replaced machines must not elect a leader (95, 555).

One machine is replaced while it is paused, or with `dead` while it is off. Another is replaced and
emptied. The third goes back to an old disk while the new members are off. With `control` it keeps
its own disk.
"""

import shutil
import signal
import sys

from rig import TMP, Cluster, call, need, run, verdict, within

cluster = Cluster(spares=2).form()
first = ["--addr", cluster.addrs[0]]
run("put", *first, "--shard", 1, "k", "old")
cluster.stop(0)
shutil.copytree(cluster.dirs[0], TMP / "old")
cluster.start(0)
need(within(30, cluster.healthy), "the first node did not come back")
cluster.children[1].send_signal(signal.SIGSTOP)
for old, new in ((1, 3), (2, 4)):
    run("cluster", "replace", cluster.addrs[old], cluster.addrs[new], *first)
run("put", *first, "--shard", 1, "k", "new")
for node in (0, 2, 3, 4):
    cluster.kill(node)
shutil.rmtree(cluster.dirs[2])
if "control" not in sys.argv:
    cluster.dirs[0] = TMP / "old"
cluster.start(0, 2)
if "dead" in sys.argv:
    cluster.kill(1)
    cluster.start(1)
cluster.children[1].send_signal(signal.SIGCONT)


def get():
    return call("get", *first, "--timeout", "10s", "--shard", 1, "k").stdout


if '"old"' in get():
    verdict(False, "the former members served the old value")
cluster.start(3, 4)
verdict(within(30, lambda: '"new"' in get()), "the partition waited for its members")
