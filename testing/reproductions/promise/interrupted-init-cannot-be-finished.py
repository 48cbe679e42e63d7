"""`cluster init` that is interrupted while the first nodes make their stores should finish when it
is run again.
"""

import time

from rig import TMP, Cluster, call, kill, need, spawn, verdict, within

cluster = Cluster("--fsync-delay", "30ms", partitions=2)
topology = TMP / "topology.toml"
topology.write_text(topology.read_text().split("[[partition]]")[0])  # "the rest are placed for you"
init = spawn("cluster", "init", topology)
need(
    within(30, lambda: any((dir / "lock").exists() for dir in cluster.dirs), 0.002),
    "no store was begun",
)
kill(init)
time.sleep(3)
again = call("cluster", "init", topology, "--timeout", "20s")
verdict(
    again.returncode == 0 and within(20, cluster.healthy),
    f"the second run exits {again.returncode}: {again.stderr}",
)
