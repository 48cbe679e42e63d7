"""The true members go on without a sole voter's old disk that was confirmed by mistake.

A node's disk is copied while it grows. Later all three stop, and it is started on the copy, confirmed,
and saves commits. The other two must then serve what they had. With `control` it is not confirmed.
"""

import shutil
import sys

from rig import TMP, Cluster, call, confirm, kill, need, run, spawn, topology, verdict, within

cluster = Cluster("--memory", "32MiB")
first, second, third = cluster.addrs
(TMP / "topology.toml").write_text(
    topology({"z0": [first]}, cluster=TMP.name, replicas=1, shards=8)
)
run("cluster", "init", TMP / "topology.toml")
at = "--addr", first, "--shard", 1
run("put", *at, "k", "old")
grow = "cluster", "add-replicas", "--addr", first, f"z1={second}", f"z2={third}"
cluster.stop(2)
cluster.start(2, flags=["--fsync-delay", "3s"])  # So that the growth lasts.
growing = spawn(*grow)
need(within(30, (cluster.dirs[0] / "replica").exists, 0.005), "the growth did not begin")
cluster.kill(0)
kill(growing)
cluster.kill(2)
shutil.copytree(cluster.dirs[0], TMP / "copy")
cluster.start(0, 2)
confirm(first)
run(*grow)
run("put", "--addr", cluster.addr, "--shard", 1, "k", "new")
need(within(30, cluster.healthy), "the partition is not healthy")
cluster.stop(0, 1, 2)

shutil.rmtree(cluster.dirs[0])
(TMP / "copy").rename(cluster.dirs[0])
cluster.start(0)
if "control" not in sys.argv:
    for _ in range(4):  # Each start takes a higher term.
        cluster.kill(0)
        cluster.start(0)
        confirm(first)
        run("put", *at, "k", "of the old disk")
cluster.start(1, 2)


def read() -> str:
    got = call("get", "--addr", f"{second},{third}", "--shard", 1, "k", "--timeout", "2s")
    return got.stdout or got.stderr


verdict(within(20, lambda: '"new"' in read(), 0.5), f"a read gives {read()}")
