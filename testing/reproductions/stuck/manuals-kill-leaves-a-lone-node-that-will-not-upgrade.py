"""A lone node that was killed for its upgrade needs no restore and no salvage (P89, P346).

A cluster's busy lone node of 0.3.0 (SHARDROOT_0_3) is killed, and started on this build, up to 40
times with a new cluster. If it is refused, the error must give harmless steps that work.
With `control` it is stopped in order instead.
"""

import base64
import os
import random
import shutil
import sys
import time

import rig
from rig import TMP, call, free_addrs, kill, lines, need, put, run, spawn, verdict, within

new, old = rig.BIN, os.environ.get("SHARDROOT_0_3")
need(old, "this needs the program of 0.3.0")
[addr], store, log = free_addrs(1), TMP / "store", TMP / "log"
serve = ("serve", "--cluster", "c", "--dir", store, "--listen", addr, "--memory", "64MiB")
serve += ("--history", "8MiB")
(TMP / "topology").write_text(rig.topology({"z": [addr]}, cluster="c", replicas=1, shards=8))
value = base64.b64encode(os.urandom(60_000)).decode()
(TMP / "load").write_text(lines([{"ops": [put(it, "k", value) for it in range(8)]}]) * 200)


def serves_or_ends(node):
    call("cluster", "confirm", addr, "--addr", addr, "--timeout", "1s")
    return node.poll() is not None or is_healthy()


def is_healthy():
    return not call("cluster", "status", "--check", "--addr", addr).returncode


torn = 0
for attempt in range(1, 41):
    rig.BIN = old
    node = spawn(*serve)
    rig.await_listening(addr)
    run("cluster", "init", TMP / "topology")
    with (TMP / "load").open() as load:
        writer = spawn("apply", "--addr", addr, stdin=load)
    time.sleep(random.uniform(0.1, 0.25))
    (rig.stop if "control" in sys.argv else kill)(node)
    kill(writer)
    rig.BIN = new
    with log.open("wb") as out:
        node = spawn(*serve, stderr=out)
    time.sleep(0.3)
    within(10, lambda node=node: serves_or_ends(node))
    if not is_healthy():
        said = log.read_text().splitlines()[-1]
        need("torn or garbled" in said, said)
        if "start that release once" not in said:
            verdict(False, f"upgrade {attempt} does not serve (exit {node.poll()}): {said}")
        rig.BIN, torn = old, torn + 1
        node = spawn(*serve)
        need(within(30, is_healthy), "the old release does not serve")
        rig.stop(node)
        rig.BIN = new
        node = spawn(*serve)
        within(30, lambda node=node: serves_or_ends(node))
        if not is_healthy():
            verdict(False, f"upgrade {attempt} does not serve after the error's own steps")
    kill(node)
    shutil.rmtree(store)
need(torn or "control" in sys.argv, "no kill tore a record")
verdict(True, f"40 upgrades, of which {torn} needed the error's steps")
