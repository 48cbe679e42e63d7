"""Partitions on either release work side by side, so a group must stay usable during an upgrade.

A pool of 0.4.0 (SHARDROOT_0_4) is moving a group. Its target is upgraded, by the manual's recipe.
The move may end or be cancelled. With `control` the target restarts on 0.4.0.
"""

import base64
import os
import sys
import time

from pools import Pool

import rig
from rig import call, lines, need, run, spawn, verdict, within

NEW, OLD = rig.BIN, os.environ.get("SHARDROOT_0_4", "")
need(OLD, "SHARDROOT_0_4 is not set")
rig.BIN = OLD
pool = Pool().form()
group = pool.group_in(0)
at = *pool.at, "--group", group
values = (base64.b64encode(os.urandom(48_000)).decode() for _ in range(100))
puts = ({"ops": [{"op": "put", "key": f"k{n}", "value": v}]} for n, v in enumerate(values))
run("apply", *at, stdin=lines(puts))
run("cluster", "auto", *pool.at, "--move-rate", "1MiB")
spawn("cluster", "move", *at, "--to", 1)
need(within(20, lambda: "incoming" in call("ranges", *pool.at).stdout), "no move began")
pool.kill(1)
rig.BIN = OLD if "control" in sys.argv else NEW
pool.start(1)
rig.BIN = OLD
time.sleep(25)
read, write = (
    call("get", *at, "--timeout", "10s", "k0"),
    call("put", *at, "--timeout", "10s", "a", "b"),
)
states = sorted({it["state"] for it in run("ranges", *pool.at)})
verdict(
    not read.returncode and not write.returncode,
    f"ranges are {states}; get exits {read.returncode}, put {write.returncode}: {write.stderr}",
)
