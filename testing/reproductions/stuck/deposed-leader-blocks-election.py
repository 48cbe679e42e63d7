"""Two of three nodes that run, on sound disks and caught up since their start, should elect a
leader.

All three restart, one with an empty disk, and the cluster becomes healthy. Later its leader is cut
off, and another takes over and dies. Then the cut heals. With `control` no disk is emptied. It sets
firewall rules, so it needs root.
"""

from isolation import isolate

isolate(network=True)

import os
import shutil
import subprocess
import sys
import time

from rig import TMP, Cluster, call, need, parse, settle_doubts, spawn, system, verdict, within

system("ip", "link", "set", "lo", "up")
GROUP = 4242  # plus its number, marks a node's sockets
cluster = Cluster().form()
settle_doubts(cluster.addr)
addrs = cluster.addrs


def puts(addr):
    return call("put", "--addr", addr, "--timeout", "2s", "--shard", 0, "k", "v").returncode == 0


need(puts(cluster.addr), "no commit")
cluster.stop(0, 1, 2)
if "control" not in sys.argv:
    shutil.rmtree(cluster.dirs[2])
for n in range(3):
    cluster.children[n] = spawn(
        "serve",
        "--cluster",
        TMP.name,
        "--dir",
        cluster.dirs[n],
        "--listen",
        addrs[n],
        group=GROUP + n,
        stderr=sys.stderr if os.environ.get("LOGS") else subprocess.DEVNULL,
    )
need(within(15, cluster.healthy), "it did not heal")
time.sleep(2)
first = cluster.leader()
port = addrs[first].split(":")[1]
rules = (f"meta skgid {GROUP + first}", f"tcp dport {port}", f"tcp sport {port}")
system(
    "nft",
    "add table ip cut; add chain ip cut out { type filter hook output priority 0; };"
    + "".join(f"add rule ip cut out {it} drop;" for it in rules),
)
others = ",".join(it for it in addrs if it != addrs[first])
need(within(15, lambda: puts(others)), "no failover")
[heir] = [
    m["addr"]
    for s in parse(call("status", "--addr", others).stdout)
    for m in s["nodes"]
    if m["role"] == "leader"
]
time.sleep(0.5)  # less than it takes to demote the first leader
cluster.kill(addrs.index(heir))
time.sleep(3)
system("nft", "delete table ip cut")
began = time.monotonic()
if within(20, lambda: puts(cluster.addr), 0.3):
    verdict(True, f"commits go on after {time.monotonic() - began:.1f} s")
print(*cluster.problems(), sep="\n")
verdict(False, "no commit for 20 s, with two sound nodes of three running")
