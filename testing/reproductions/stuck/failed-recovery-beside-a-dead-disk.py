"""Beside a node whose disk is dead, `force-recover` should work, or refuse and change nothing.

Node 2's ext4 stops, and node 1 is down. After the command, node 1 is started after all.
With `control` there is no such command.
"""

import sys
import time

from rig import TMP, Cluster, call, run, system, verdict, volume

disk = volume("disk", "ext4", "400M")
cluster = Cluster(dirs=[TMP / "a", TMP / "b", disk / "c"]).form()
addr = "--addr", cluster.addr
run("put", *addr, "--shard", 1, "k", "v")
time.sleep(0.5)
cluster.kill(1)
cluster.kill(0)
system("mount", "-o", "remount,abort", disk)
cluster.start(0)
time.sleep(5)
if "control" not in sys.argv:
    for _ in range(2):
        done = call("cluster", "force-recover", "--partition", 0, *addr, "--accept-data-loss")
        print(done.returncode, done.stdout, done.stderr)
cluster.start(1)
put = call("put", *addr, "--timeout", "30s", "--shard", 1, "k", "w")
verdict(
    put.returncode == 0,
    f"with both sound nodes up, a put exited {put.returncode}: {cluster.problems()}",
)
