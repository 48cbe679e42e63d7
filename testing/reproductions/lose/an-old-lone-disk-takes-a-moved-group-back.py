"""A group moves from one lone node to another. The first then comes back on a copy of its disk from
before the move. The group's own partition has had no fault, and the catalogue knows of the move, so
nobody may be given the old value. With `control` the disk is not old.
With `upgraded` the previous release wrote that disk, and runs the other nodes.
"""

import os
import shutil
import signal
import subprocess
import sys
import time

import rig
from rig import TMP, call, cleanup, kill, lines, need, next_line, run, spawn, verdict, within

own = rig.use_previous_release() if "upgraded" in sys.argv else rig.BIN
flags = ("--partitions", 2, "--replicas", 1, "--groups", "--shards", 32)
up = next_line(spawn("cluster", "up", "--dir", TMP / "c", *flags, stdout=subprocess.PIPE))
need(up, "the cluster did not start")


def at(node):
    return "--addr", node["addr"], "--group", "acme", "--timeout", "10s"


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


def ask(client, group, request):
    client.stdin.write(lines([{"group": group} | request]).encode())
    client.stdin.flush()
    return next_line(client)


def connect(node):
    pipes = dict.fromkeys(("stdin", "stdout"), subprocess.PIPE)
    return spawn("apply", "--addr", node["addr"], "--timeout", "5s", **pipes)


home = run("put", *at(up["nodes"][0]), "k", "old")[0]["partition"]
source, target = up["nodes"][home], up["nodes"][1 - home]
stop(source)
shutil.copytree(source["dir"], TMP / "copy")
start(source)
run("cluster", "move", *at(source), "--to", 1 - home)
stop(source)
client, get = connect(target), {"get": {"key": "k"}}
saved = ask(client, "acme", {"ops": [{"op": "put", "key": "k", "value": "new"}]})
need("seq" in saved, f"the put failed: {saved}")
if "control" not in sys.argv:
    shutil.rmtree(source["dir"])
    shutil.copytree(TMP / "copy", source["dir"])
start(source, home)
time.sleep(3)  # for the node to tell the catalogue what it serves
call("cluster", "reconcile", "--addr", target["addr"])
# Some of these are at the source, so the client hears of its ranges.
for other in "abcdef":
    ask(client, other, get)
values = [ask(it, "acme", get).get("value") for it in (client, connect(source), connect(target))]
verdict("old" not in values, f"its writer, and a new client of each node, read {values}")
