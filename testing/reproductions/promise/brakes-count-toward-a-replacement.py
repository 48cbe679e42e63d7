"""A zone hangs, which sets the brakes, and all but one of its nodes come back. That node's time must
start afresh. With `control` it alone hangs, so there are no brakes.
"""

import signal
import sys
import time

from pools import Pool

from rig import TMP, free_addrs, need, run, spawn, verdict, within

AFTER_S = 12
pool = Pool(partitions=3, replicas=3).form()
(spare,) = free_addrs(1)
spawn("serve", "--cluster", pool.name, "--dir", TMP / "spare", "--listen", spare)
run("cluster", "auto", *pool.at, "--replace-after", f"{AFTER_S}s")
run("cluster", "spare", "add", *pool.at, f"z0={spare}")
last, *others = (pool.children[pool.nodes(p)[0]] for p in range(3))

began = time.monotonic()
last.send_signal(signal.SIGSTOP)
if "control" not in sys.argv:
    for node in others:
        node.send_signal(signal.SIGSTOP)
    need(
        within(60, lambda: (run("cluster", "status", *pool.at)[0]["auto"] or {}).get("braked")),
        "no brakes",
    )
    # The controller now rests for twice as long as its slow look took.
    time.sleep(3)
    began = time.monotonic()
    for node in others:
        node.send_signal(signal.SIGCONT)


def is_used():
    return [it["state"] for it in run("cluster", "spare", "list", *pool.at)] != ["ready"]


last.kill()
need(within(60, is_used), "the spare was not used")
took = time.monotonic() - began
verdict(took >= AFTER_S, f"it was replaced after {took:.1f} s of {AFTER_S}")
