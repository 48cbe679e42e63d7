"""A wrong clock may delay a deletion, and never hastens one; no safety rests on clocks agreeing
between machines (P77, P64).

Three machines have no time service, and boot with the same date, as boards with no RTC or clones of
one VM image do. One has been up 40 days longer, so its uptime and its wall clock are both 40 days
ahead. It gets a new disk, fetches an image, and later leads. Keys that are seconds old must survive
a rule of 30 days. With `control` its wall clock is just as wrong, but its uptime is an hour less.
It needs root (a time namespace) and a C compiler.
"""

import shutil
import sys
import time

from rig import TMP, Cluster, call, lines, need, put, run, settle_doubts, spawn, verdict, within

from harness.clock import Clock

AHEAD = 40 * 86400
clock = Clock(TMP, AHEAD)
uptime = AHEAD - 3600 * ("control" in sys.argv)
machine = (
    "unshare",
    "--time",
    "--monotonic",
    uptime,
    "--boottime",
    uptime,
    "--fork",
    "--kill-child",
    *clock.wrap,
)

c = Cluster().form()
settle_doubts(c.addr)
run("retention", "set", "--addr", c.addr, "--keys", "c/*/m/", "--after", "30d")
run(
    "apply",
    "--addr",
    c.addr,
    stdin=lines({"ops": [put(n % 8, f"c/{n}/m/1", "today")]} for n in range(200)),
)
began = time.monotonic()


def keys():
    return len(run("dump", "--addr", c.addr)) - 1


time.sleep(3)
# Stands for the hour after which history ends by itself, so that an empty node gets an image.
need(
    within(30, lambda: call("compact", "--addr", c.addr, "--purge").returncode == 0, 1),
    "history did not end",
)
odd = (c.leader() + 1) % 3
c.stop(odd)
shutil.rmtree(c.dirs[odd])
for n in c.nodes:  # and no node has the entries in memory
    if n != odd:
        c.stop(n)
c.start(*(n for n in c.nodes if n != odd))
c.children[odd] = spawn(
    "serve",
    "--cluster",
    TMP.name,
    "--dir",
    c.dirs[odd],
    "--listen",
    c.addrs[odd],
    wrap=machine,
    stderr=(TMP / "odd.log").open("w"),
)
need(within(60, c.healthy, 0.3), "the node was not rebuilt")
need("installed seq" in (TMP / "odd.log").read_text(), "it fetched no image")
need(keys() == 200, "keys went before it led")
for _ in range(12):
    if (leader := c.leader()) == odd:
        break
    c.stop(leader), c.start(leader)
    need(within(30, c.healthy, 0.2), "a restart did not heal")
need(c.leader() == odd, "it never came to lead")
within(8, lambda: keys() == 0, 0.5)
left = keys()
verdict(
    left == 200,
    f"under a rule of 30 days, {left} of 200 keys are left {time.monotonic() - began:.0f} s after they were saved",
)
