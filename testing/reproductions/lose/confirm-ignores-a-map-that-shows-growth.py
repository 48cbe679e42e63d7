"""`cluster confirm` is refused if a map shows that the node's disk is an old one (failures.md).

A node starts on its disk from before its growth, while its peers and the catalogue are down, and
partition 1 is paused. That wakes, and the command is given its map, which has three nodes for partition 0.
With `control` there is no command.
"""

import json
import shutil
import signal
import sys

from rig import TMP, Cluster, call, run, verdict, within

cluster = Cluster(spares=4)
a = cluster.addrs
first = "--addr", a[0]
(TMP / "topology.toml").write_text(
    f'cluster = "{TMP.name}"\nreplicas = 1\nshards = 8\ncatalogue = {json.dumps(a[3:6])}\n'
    f'[zones]\nz0 = ["{a[0]}", "{a[6]}"]\n[[partition]]\nnodes = ["{a[0]}"]\n'
)
cluster.form()
run("put", *first, "--shard", 1, "k", "old")
cluster.stop(0)
shutil.copytree(cluster.dirs[0], TMP / "old")
cluster.start(0)
within(30, cluster.healthy)
run("cluster", "add-replicas", *first, f"z1={a[1]}", f"z2={a[2]}")
run("put", *first, "--shard", 1, "k", "new")
for n in range(6):
    cluster.kill(n)
cluster.children[6].send_signal(signal.SIGSTOP)
cluster.dirs[0] = TMP / "old"
cluster.start(0)
within(20, lambda: "confirm" in call("get", *first, "--timeout", "200ms", "--shard", 1, "k").stderr)
cluster.children[6].send_signal(signal.SIGCONT)
code = None
if "control" not in sys.argv:
    code = call("cluster", "confirm", a[0], "--addr", a[6], "--timeout", "3s").returncode
got = call("get", *first, "--timeout", "2s", "--shard", 1, "k").stdout
put = call("put", *first, "--timeout", "2s", "--shard", 1, "k2", "v").returncode
verdict('"old"' not in got and put, f"confirm exited {code}, a put {put}, and get gave {got}")
