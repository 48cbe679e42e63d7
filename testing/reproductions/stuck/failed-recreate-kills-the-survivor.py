"""A `--recreate` that could create nothing must leave the partition's old nodes able to serve.

Two of partition 1's three machines are lost. The operator copies the survivor's directory to a new
machine, as for a lone node's move. `--recreate` fails, and says to start that copy as a member
instead. So the operator starts the survivor and forces a recovery. `control` leaves `--recreate`
out.
"""

import shutil
import sys
import time

from rig import Cluster, call, need, run, verdict, within

cluster = Cluster(partitions=2, spares=1).form()
at = ("--addr", cluster.addr, "--partition", 1)
run("put", *at, "--shard", 0, "k", "v")
time.sleep(1)
cluster.kill(4)
cluster.kill(5)
cluster.stop(3, 6)
shutil.copytree(cluster.dirs[3], cluster.dirs[6], dirs_exist_ok=True)
(cluster.dirs[6] / "member").unlink()
if "control" not in sys.argv:
    cluster.start(6)
    new = f"z0={cluster.addrs[6]}"
    tried = call("cluster", "add-partition", "--recreate", 1, new, "--addr", cluster.addr)
    need(tried.returncode == 1 and "one copy of a partition" in tried.stderr, tried.stderr)
    cluster.stop(6)

cluster.start(3)


def has_exited():
    return cluster.children[3].poll() is not None


recover = ("cluster", "force-recover", *at, "--accept-data-loss")
need(within(30, lambda: has_exited() or call(*recover).returncode == 0, 0.5), "no recovery")
if has_exited():
    verdict(False, "the command created nothing, and yet the only copy now refuses to start")
verdict(run("dump", *at)[1]["key"] == "k", "the survivor serves its data")
