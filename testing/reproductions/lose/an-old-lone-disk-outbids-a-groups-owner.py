"""A group moves from one lone node to another, and is written there. While that node is paused, the
first comes back on a copy of its disk from before the move, and another group leaves the same range.
The group's own partition has lost nothing, so its value must last. With `control` no other group moves.
With `upgraded` the previous release wrote that disk, and runs the other nodes.
"""

import os
import shutil
import signal
import subprocess
import sys
import time

import rig
from rig import TMP, call, cleanup, kill, need, next_line, run, spawn, verdict, within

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


# "acme" and "g3208" have positions side by side.
home = run("put", *at(up["nodes"][0]), "k", "old")[0]["partition"]
away, third = (home + 1) % 3, (home + 2) % 3
source, target = up["nodes"][home], up["nodes"][away]
stop(source)
shutil.copytree(source["dir"], TMP / "copy")
start(source)
run("cluster", "move", *at(source), "--to", away)
run("put", *at(target), "k", "new")
stop(source)
shutil.rmtree(source["dir"])
shutil.copytree(TMP / "copy", source["dir"])
os.kill(target["pid"], signal.SIGSTOP)
cleanup.callback(os.kill, target["pid"], signal.SIGCONT)
start(source, home)
for _ in range(20):
    call("put", *at(source, "g3208"), "k", "v", "--timeout", "1s")
if "control" not in sys.argv:
    call("cluster", "move", *at(source, "g3208"), "--to", third, "--timeout", "20s")
os.kill(target["pid"], signal.SIGCONT)
time.sleep(1)
run("cluster", "reconcile", "--addr", target["addr"])
value = run("get", *at(target), "k")[0]["value"]
verdict(value == "new", f"the group has {value!r}")
