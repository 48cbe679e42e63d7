"""A lone node notices "a copy of its files", and saves nothing that is then lost (bugs 912, 1038).

Its directory is copied just before the upgrade from 0.4.0, whose binary SHARDROOT_0_4 names. It
grows, and is later started on the copy. With `control` the copy is made just after the upgrade.
"""

import os
import shutil
import sys

import rig
from rig import TMP, Cluster, call, confirm, need, run, topology, verdict, within

need("SHARDROOT_0_4" in os.environ, "this needs the binary of 0.4.0")
new, rig.BIN = rig.BIN, os.environ["SHARDROOT_0_4"]
cluster = Cluster("--memory", "32MiB")
first, second, third = cluster.addrs
(TMP / "topology.toml").write_text(
    topology({"z0": [first]}, cluster=TMP.name, replicas=1, shards=8)
)
if (done := call("cluster", "init", TMP / "topology.toml")).returncode:
    need("catalogue" in done.stderr, done.stderr)
    verdict(True, f"such a cluster is refused: {done.stderr}")
at = "--addr", first, "--timeout", "5s", "--shard", 1
run("put", *at, "k", "old")
cluster.stop(0, 1, 2)
rig.BIN = new
cluster.start(1, 2)
if "control" in sys.argv:
    cluster.start(0)
    confirm(first)
    run("get", *at, "k")
    cluster.stop(0)
shutil.copytree(cluster.dirs[0], TMP / "copy")
cluster.start(0)
if call("get", *at, "k").returncode:
    call("cluster", "confirm", first, "--addr", first)  # This is its own disk.
done = call("cluster", "add-replicas", "--addr", first, f"z1={second}", f"z2={third}")
if done.returncode:
    need("catalogue" in done.stderr, done.stderr)
    verdict(True, f"such a growth is refused: {done.stderr}")
run("put", *at, "k", "new")
for n in range(3):
    cluster.kill(n)
shutil.rmtree(cluster.dirs[0])
(TMP / "copy").rename(cluster.dirs[0])
cluster.start(0)
is_stale = '"old"' in call("get", *at, "k").stdout
is_saved = not call("put", *at, "later", "v").returncode
cluster.start(1, 2)
within(
    10, lambda: cluster.children[0].poll() is not None
)  # Its peers tell it that it is left over.
cluster.kill(0)
shutil.rmtree(cluster.dirs[0])
cluster.start(0)
for addr in second, third:
    within(5, lambda addr=addr: not call("cluster", "confirm", addr, "--addr", addr).returncode)
is_kept = run("get", "--addr", f"{second},{third}", "--shard", 1, "later")[0]["value"] == "v"
verdict(
    not is_stale and (is_kept or not is_saved),
    f"the node gave the old value: {is_stale}; it confirmed a commit: {is_saved}; "
    f"the partition has that: {is_kept}",
)
