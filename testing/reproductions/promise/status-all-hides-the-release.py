"""operations.md: "`cluster status --all` shows each node's `release`". It should on a terminal too.
With `control` it is given --json.
"""

import os
import pty
import sys

from rig import Cluster, need, run, spawn, verdict

cluster = Cluster().form()
release = run("cluster", "status", "--addr", cluster.addr)[0]["partitions"][0]["nodes"][0][
    "release"
]
screen, terminal = pty.openpty()
spawn(
    "cluster",
    "status",
    "--all",
    "--addr",
    cluster.addr,
    *["--json"] * (sys.argv[1:] == ["control"]),
    stdout=terminal,
).wait(30)
shown = os.read(screen, 1 << 16).decode()
need(all(addr in shown for addr in cluster.addrs), "it listed no nodes")
verdict(
    release in shown, f"the release {release} is shown {shown.count(release)} times for 3 nodes"
)
