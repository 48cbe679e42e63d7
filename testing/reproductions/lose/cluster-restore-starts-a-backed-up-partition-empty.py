"""`cluster restore --accept-data-loss` should start empty only a partition that has no backup
(restore.md), and print only roots that it restored.

Partition 2 has no backup, so the flag is needed. While partition 1 is still being read, the node
that has finished partition 0 comes back with an empty directory. With `control` it comes back with
its own.
"""

import base64
import json
import os
import shutil
import subprocess
import sys
import time

from rig import TMP, call, free_addrs, kill, lines, need, parse, put, run, spawn, verdict, within

places = TMP / "places"
places.mkdir()
addrs = free_addrs(3)


def start(p, *flags):
    return spawn("serve", "--cluster", "c", "--dir", TMP / f"n{p}", "--listen", addrs[p], *flags)


topology = TMP / "topology.toml"
topology.write_text(
    f'cluster = "c"\nreplicas = 1\nshards = 8\n[zones]\nz = {json.dumps(addrs)}\n'
    + "".join(f'[[partition]]\nnodes = ["{addr}"]\n' for addr in addrs)
)
nodes = [start(p, *("--backup-to", places, "--backup-every", "2s") * (p < 2)) for p in range(3)]
run("cluster", "init", topology)
run("put", "--addr", addrs[0], "--shard", 1, "k", "v")
big = lines(
    {"ops": [put(n % 8, f"k{n}", base64.b64encode(os.urandom(12_000)).decode())]}
    for n in range(1000)
)
run("apply", "--addr", addrs[1], "--partition", 1, stdin=big)


def plan():
    return [
        it.get("seq")
        for it in parse(
            call("cluster", "restore", "--from", places, "--dry-run", "--accept-data-loss").stdout
        )
    ]


need(within(30, lambda: plan() == [1, 1000, None], 0.3), "the partitions were not backed up")
for p in range(3):
    kill(nodes[p])
    shutil.rmtree(TMP / f"n{p}")

nodes = [start(p) for p in range(3)]
restore = spawn(
    "cluster",
    "restore",
    "--from",
    places,
    topology,
    "--take-over",
    "--accept-data-loss",
    "--rate",
    "1MiB",
    stdout=subprocess.PIPE,
    stderr=subprocess.PIPE,
)
need(within(30, (TMP / "n0" / "manifests").exists), "partition 0 was not restored")
time.sleep(2)
kill(nodes[0])
if "control" not in sys.argv:
    shutil.rmtree(TMP / "n0")
start(0)
need(not (TMP / "n1" / "manifests").exists(), "partition 1 was restored too soon")

printed, complaint = restore.communicate(timeout=90)
if restore.returncode != 0:
    need("control" not in sys.argv, complaint.decode())
    verdict(True, f"the command refuses: {complaint.decode()}")
read = run("get", "--addr", addrs[0], "--shard", 1, "k")[0]
verdict(
    read["value"] == "v",
    f"the command exits 0 and prints seq {parse(printed.decode())[0].get('seq')} for partition 0, "
    f"which serves seq {read['seq']} with k = {read['value']}",
)
