"""`--full` "can run beside a schedule", and of two backups at once it "goes on at the latest root"
(backup.md).

A partition is recreated from its backup. The operator starts a `--full` one, and an ordinary
backup, as the schedule makes, ends first. Nothing is ever purged. With `control` one ordinary
backup comes before both.
"""

import base64
import os
import subprocess
import sys
import time

from rig import TMP, Cluster, lines, need, put, run, spawn, verdict

cluster, place = Cluster(spares=3).form(), TMP / "place"
values = (base64.b64encode(os.urandom(600_000)).decode() for _ in range(8))
run(
    "apply",
    "--addr",
    cluster.addr,
    stdin=lines({"ops": [put(n, "k", it)]} for n, it in enumerate(values)),
)
time.sleep(1.2)
run("backup", "--dir", cluster.dirs[0], "--to", place)
cluster.kill(0), cluster.kill(1)
run("restore", "--from", place, "--dir", cluster.dirs[3])
time.sleep(2.5)
nodes = [f"z{zone}={cluster.addrs[3 + zone]}" for zone in range(3)]
run("cluster", "add-partition", "--recreate", 0, *nodes, "--addr", cluster.addrs[2])
flags = ("--dir", cluster.dirs[3], "--to", place)


def back_up():
    run("put", "--addr", cluster.addrs[3], "--shard", 0, "new", "v")
    time.sleep(1.2)
    run("backup", *flags)


if "control" in sys.argv:
    back_up()
run("put", "--addr", cluster.addrs[3], "--shard", 0, "new", "v")
time.sleep(1.2)
full = spawn("backup", *flags, "--full", "--rate", "1MiB", "--jobs", 1, stderr=subprocess.PIPE)
time.sleep(0.5)
back_up()
need(full.poll() is None, "the full backup ended too soon")
said = full.communicate(timeout=120)[1].decode()
verdict(full.returncode == 0, f"--full exits {full.returncode} {said}")
