"""A lone node's disk is copied while a group is moving to it. The move ends, and the group moves on
and is written there. While that node is paused, the first comes back on the copy. Nobody may be given
the old value, and the new one must last. With `control` the disk is not old.
With `upgraded` the previous release wrote that disk, and runs the other nodes.
"""

import os
import shutil
import signal
import subprocess
import sys
import time

import rig
from rig import TMP, call, cleanup, kill, need, next_line, parse, run, spawn, verdict, within

own = rig.use_previous_release() if "upgraded" in sys.argv else rig.BIN
flags = ("--partitions", 3, "--replicas", 1, "--groups", "--shards", 8)
up = next_line(spawn("cluster", "up", "--dir", TMP / "c", *flags, stdout=subprocess.PIPE))
need(up, "the cluster did not start")


def at(node, group="acme"):
    return "--addr", node["addr"], "--group", group


def stop(node):
    os.kill(node["pid"], signal.SIGTERM)
    need(within(30, lambda: not os.path.exists(f"/proc/{node['pid']}/fd/0")), "it did not stop")


def start(node, old_partition=None):
    argv = node["argv"] if old_partition is None else [own, *node["argv"][1:]]
    child = subprocess.Popen(argv, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    cleanup.callback(kill, child)
    node["pid"] = child.pid
    if old_partition is not None:
        rig.accept_old_disks(node["addr"], old_partition)
    next_line(child)


def is_incoming():
    return any(it["state"] == "incoming" for it in run("ranges", "--addr", source["addr"]))


home = run("put", *at(up["nodes"][0]), "k", "old")[0]["partition"]
between, last = (home + 1) % 3, (home + 2) % 3
source, middle, owner = (up["nodes"][it] for it in (home, between, last))
run("put", *at(source), "large", "v" * 100_000)
spawn("cluster", "move", *at(source), "--to", between, "--move-rate", "20KB")
need(within(10, is_incoming), "the move did not begin")
stop(middle)
shutil.copytree(middle["dir"], TMP / "copy")
start(middle)
run("cluster", "move", *at(source), "--to", between)
run("cluster", "move", *at(source), "--to", last)
run("put", *at(owner), "k", "new")
stop(middle)
if "control" not in sys.argv:
    shutil.rmtree(middle["dir"])
    shutil.copytree(TMP / "copy", middle["dir"])
os.kill(owner["pid"], signal.SIGSTOP)
cleanup.callback(os.kill, owner["pid"], signal.SIGCONT)
start(middle, between)
# Its other groups go on, and raise its `seq`.
groups = [f"g{it}" for it in range(40)]
for group in groups * 2:
    spawn("put", *at(middle, group), "k", "v", "--timeout", "2s")
got = parse(call("get", *at(middle), "k", "--timeout", "15s").stdout)
meanwhile = got[0].get("value") if got else None
os.kill(owner["pid"], signal.SIGCONT)
time.sleep(1)
run("cluster", "reconcile", "--addr", owner["addr"])
value = run("get", *at(owner), "k")[0]["value"]
verdict(
    meanwhile != "old" and value == "new", f"it read as {meanwhile!r}, and in the end {value!r}"
)
