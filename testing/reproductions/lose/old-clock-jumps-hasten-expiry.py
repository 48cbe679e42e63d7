"""A wrong clock may delay a deletion by age, and never hastens one: also for what 0.1.0 saved.

A node of 0.1.0 takes twenty puts, and its clock jumps 8 s forward after each. After the upgrade a
rule of 100 s must keep them all. `seq_at` must refuse a date among them, and name the seq that
their dates give. It needs a C compiler. Name the binary of 0.1.0 in SHARDROOT_OLD. If
SHARDROOT_RELEASED is set, that binary makes the first upgrade.
"""

import os
import re
import time

import rig
import shardroot
from rig import BIN, TMP, need, run, serve, stop, verdict

from harness.clock import Clock

rig.BIN = os.environ.get("SHARDROOT_OLD", "")
need(os.path.exists(rig.BIN), "name the binary of 0.1.0 in SHARDROOT_OLD")
clock = Clock(TMP, -160)
store = TMP / "store"
began = time.monotonic()
node, addr = serve(store, "--shards", 8, wrap=clock.wrap)
for n in range(20):
    clock.shift(8 * (n - 19))
    run("put", "--addr", addr, "--shard", 1, f"m/{n}", "v")
stop(node)

rig.BIN = os.environ.get("SHARDROOT_RELEASED", BIN)
run("put", "--dir", store, "--shard", 2, "k", "v")
rig.BIN = BIN
node, addr = serve(store)
run("retention", "set", "--addr", addr, "--keys", "m/", "--after", "100s")
time.sleep(6)
with shardroot.Client(addr) as client:
    left = len(client.scan(shardroot.Scan.prefix(1, "m/")).entries)
    try:
        dated = str(client.seq_at(time.time() - 100))
    except shardroot.Invalid as error:
        dated = str(error)
age = time.monotonic() - began
need(age < 90, "the machine is too slow")
verdict(
    left == 20 and re.search(r"take seq [1-9]", dated) is not None,
    f"a rule of 100 s left {left} of 20 keys of at most {age:.0f} s; seq_at gave {dated}",
)
