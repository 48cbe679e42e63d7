"""`cluster restore` can be run again (restore.md), also if the node that restored a partition
loses its disk while the other two copy from it. With `control` that node is only restarted.
"""

import shutil
import subprocess
import sys

from rig import TMP, Cluster, call, fill, kill, need, parse, spawn, verdict, within

to = TMP / "backups"
to.mkdir()
cluster = Cluster("--backup-to", to, "--backup-every", "1s").form()
fill(cluster.addr, list(range(2000)), 8)
restore = (
    "cluster",
    "restore",
    TMP / "topology.toml",
    "--from",
    to,
    "--take-over",
    "--timeout",
    "5s",
)
seqs = lambda: [it["seq"] for it in parse(call(*restore, "--dry-run").stdout)]  # noqa: E731
need(within(30, lambda: seqs() == [2000], 0.3), "no backup was made")
for n in cluster.nodes:
    cluster.kill(n)
    shutil.rmtree(cluster.dirs[n])
cluster.start(*cluster.nodes)

first = spawn(*restore)
need(within(30, lambda: all((it / "member").exists() for it in cluster.dirs), 0.005), "no seats")
cluster.kill(0)
kill(first)
if "control" not in sys.argv:
    shutil.rmtree(cluster.dirs[0])
cluster.start(0)

ends = []
for _ in range(2):
    again = spawn(*restore, stderr=subprocess.PIPE)
    if not within(35, lambda: again.poll() is not None):
        verdict(False, f"with --timeout 5s it has not ended in 35 s: {cluster.problems()}")
    ends.append(again.returncode)
    if again.returncode == 0:
        break
verdict(ends[-1] == 0, f"the reruns exit {ends}: {again.stderr.read().decode()[-200:]}")
