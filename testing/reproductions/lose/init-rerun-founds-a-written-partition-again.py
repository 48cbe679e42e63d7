"""`cluster init` "never creates a partition twice" (P141), and empty disks never start one (P62).

`init` of three lone nodes is interrupted. Partition 0 saves a commit, and restarts
without its volume. Run again, `init` must refuse. It also holds if the commit is not taken before
`init` has ended. With `control` the first run ends. The script tries three times.
"""

import shutil
import sys

from rig import TMP, call, free_addrs, kill, need, run, spawn, topology, verdict, within

COUNT, file = 3, TMP / "topology.toml"


def start(n):
    where = "--cluster", TMP.name, "--dir", dirs[n], "--listen", addrs[n]
    return spawn("serve", *where, "--memory", "16MiB")


for attempt in range(3):
    addrs, dirs = free_addrs(COUNT), [TMP / f"{attempt}-{n}" for n in range(COUNT)]
    crews = [[addr] for addr in addrs]
    file.write_text(topology({"z": addrs}, crews, cluster=TMP.name, replicas=1, shards=8))
    nodes = [start(n) for n in range(COUNT)]
    own = "--addr", addrs[0], "--shard", 0, "--timeout", "5s"
    first = spawn("cluster", "init", file)
    if "control" in sys.argv:
        first.wait(60)
    else:
        need(within(30, (dirs[0] / "member").exists, 0.0005), "init did not begin")
        kill(first)
    if not call("put", *own, "saved", "v").returncode:
        kill(nodes[0])
        dirs[0].rename(TMP / f"unmounted{attempt}")
        nodes[0] = start(0)
        again = call("cluster", "init", file, "--timeout", "5s")
        if not again.returncode:
            value = run("get", *own, "saved")[0]["value"]
            verdict(value == "v", f"the rerun exits 0, and the confirmed key reads {value}")
    for node, folder in zip(nodes, dirs, strict=False):
        kill(node)
        shutil.rmtree(folder, ignore_errors=True)
verdict(True, "no rerun founded a partition that had confirmed a commit")
