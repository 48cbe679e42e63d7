"""A wrong clock never hastens a deletion: also on a replica that replayed what 0.1.0 saved.

A partition of 0.1.0 takes forty puts, and its clocks jump 8 s after each. 0.2.0 makes ages of those
dates, and under 0.3.0 an emptied node adopts them. After the upgrade a rule of 150 s must keep all
keys. With `control` no node is emptied. With `through-0.4` that release comes in between.
It needs a C compiler, and the binaries that SHARDROOT_0_1 and so on name.
"""

import os
import shutil
import sys
import time

import rig
from rig import TMP, Cluster, need, run, settle_doubts, verdict, within

from harness.clock import Clock

PUTS = 40
minors = (1, 2, 3, 4) if "through-0.4" in sys.argv else (1, 2, 3)
releases = [os.environ.get(f"SHARDROOT_0_{minor}", "") for minor in minors]
need(all(releases), "this needs the binaries of the earlier releases")
current, rig.BIN = rig.BIN, releases[0]
clock = Clock(TMP, -8 * PUTS)
os.environ.update(clock.environment)
c = Cluster().form()
began = time.monotonic()
for n in range(PUTS):
    clock.shift(8 * (n + 1 - PUTS))
    run("put", "--addr", c.addr, "--shard", 1, f"m/{n}", "v")


def upgrade(binary: str) -> None:
    c.stop(*c.nodes)
    rig.BIN = binary
    c.start(*c.nodes)
    if binary == [*releases, current][3]:
        settle_doubts(c.addr)
    need(within(40, c.healthy, 0.3), "an upgrade did not heal")
    run("put", "--addr", c.addr, "--shard", 2, "k", "v")


upgrade(releases[1])
upgrade(releases[2])
if "control" not in sys.argv:
    c.stop(odd := (c.leader() + 1) % 3)
    shutil.rmtree(c.dirs[odd])
    c.start(odd)
    need(within(40, c.healthy, 0.3), "the node was not rebuilt")
    time.sleep(3)
for binary in [*releases[3:], current]:
    upgrade(binary)
run("retention", "set", "--addr", c.addr, "--keys", "m/", "--after", "150s")
time.sleep(10)
left = sum("key" in line for line in run("dump", "--addr", c.addr, "--prefix", "m/"))
age = time.monotonic() - began
need(age < 140, "the machine is too slow")
verdict(left == PUTS, f"a rule of 150 s left {left} of {PUTS} keys of at most {age:.0f} s")
