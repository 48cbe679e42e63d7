"""An interrupted `cluster replace` should be finished by running it again.

The leader is cut off from its followers as the command reaches it, and dies. The operator
interrupts the command, and runs it again once the partition is healthy. With `control` the leader
is not cut off. Needs root and nft, for a network of its own.
"""

import sys

from isolation import isolate

isolate(network=True)
import time

from rig import Cluster, call, kill, need, run, spawn, system, verdict, within

system("ip", "link", "set", "lo", "up")
NEW = 3
cluster = Cluster(spares=1).form()
leader = cluster.leader()
followers = [n for n in range(3) if n != leader]
replace = (
    "cluster",
    "replace",
    cluster.addrs[followers[0]],
    cluster.addrs[NEW],
    "--timeout",
    "10s",
    "--addr",
)
run("put", "--addr", cluster.addr, "--shard", 1, "k", "v")

ports = ", ".join(cluster.addrs[n].split(":")[1] for n in followers)
system("nft", "add table ip cut; add chain ip cut out { type filter hook output priority 0; }")
if "control" not in sys.argv:
    system("nft", f"add rule ip cut out tcp dport {{ {ports} }} reject with tcp reset")
first = spawn(*replace, cluster.addrs[leader])
need(within(5, (cluster.dirs[NEW] / "member").exists, 0.002), "the new node was not called")
kill(first)
time.sleep(0.2)
cluster.kill(leader)
system("nft", "delete table ip cut")
time.sleep(3)
cluster.start(leader)
time.sleep(12)
tries = [call(*replace, cluster.addrs[followers[1]]) for _ in range(2)]
verdict(
    tries[-1].returncode == 0,
    f"run again, it exits {[it.returncode for it in tries]}: {tries[-1].stderr}",
)
