"""Backups fork only if two copies of a store may have parted, and a purge is no cause (1113).

A lone node's backups are moved to another folder for a while, and then back. It is stopped in order
each time, and never goes back. A purge comes before its next backup. With `control` they stay put.
"""

import shutil
import sys
import time

from rig import TMP, await_listening, call, free_addrs, need, run, spawn, stop, verdict, within

from harness.launch import three_zones, topology

[addr] = free_addrs(1)
at, usual = ("--addr", addr), TMP / "backups"
other = usual if "control" in sys.argv else TMP / "elsewhere"


def start(place, period):
    where = ("--cluster", "c", "--dir", TMP / "node", "--listen", addr, "--memory", "32MiB")
    node = spawn("serve", *where, "--backup-to", place, "--backup-every", period)
    await_listening(addr)
    return node


def restored(place):
    shutil.rmtree(look := TMP / "look", ignore_errors=True)
    done = call("restore", "--from", place / "partition-0", "--dir", look)
    return done.stderr if done.returncode else call("get", "--dir", look, "--shard", 0, "k").stdout


def back_up(place, value):
    run("put", *at, "--shard", 0, "k", value)
    need(within(30, lambda: f'"{value}"' in restored(place), 0.5), "no backup")
    time.sleep(1)


usual.mkdir()
node = start(usual, "1s")
(TMP / "t").write_text(topology(three_zones([addr]), [[addr]], cluster="c", replicas=1, shards=4))
run("cluster", "init", TMP / "t")
back_up(usual, "first")
stop(node)
node = start(usual.rename(other), "1s")
back_up(other, "second")
stop(node)
node = start(other.rename(usual), "10s")
time.sleep(2)
run("put", *at, "--shard", 0, "k", "third")
run("compact", *at, "--purge")
holds = within(20, lambda: '"third"' in restored(usual), 0.5)
verdict(holds, f"a restore says {restored(usual)}")
