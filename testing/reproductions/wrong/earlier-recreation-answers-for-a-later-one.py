"""Of two recreations that never met, neither may answer without the other's commits (P1, P71).

A lone partition is lost, and recreated beside partition 0. Both go down. Partition 2, which was off,
starts, and the lost one is recreated again by a clock that is an hour slow. It saves a key. Then the
others boot. No read may call that key absent, and the way out that the nodes name must work.
With `right-clock` the second has the higher generation, and `--keep` brings it back.
"""

import shutil
import sys

from disputes import COMMAND
from recreations import addrs, at, form, nodes, recreate, start

from rig import TMP, call, kill, need, run, verdict, within

from harness.clock import Clock

ZERO, LOST, TWO, FIRST, SECOND, THIRD = range(6)
is_slow = "right-clock" not in sys.argv


def read(node: int) -> str:
    done = call("get", *at(node), "later")
    if '"value":null' in done.stdout:
        verdict(False, f"a confirmed key reads as absent: {done.stdout}")
    return done.stdout


form()
for n in LOST, TWO:
    kill(nodes[n])
recreate(FIRST, ZERO)
run("put", "--addr", addrs[FIRST], "--partition", 1, "--shard", 0, "earlier", "confirmed")
for n in ZERO, FIRST:
    kill(nodes[n])
start(TWO)
recreate(SECOND, TWO, Clock(TMP, -3600 if is_slow else 5).wrap)
run("put", "--addr", addrs[SECOND], "--partition", 1, "--shard", 0, "later", "confirmed")

start(ZERO, FIRST)
stays, exits = (FIRST, SECOND) if is_slow else (SECOND, FIRST)
need(within(90, lambda: nodes[exits].poll() is not None), "the two never meet")


def asks() -> bool:
    read(stays)
    return COMMAND in call("cluster", "status", "--addr", addrs[stays]).stdout


if not within(30, asks, 0.5) or read(stays):
    verdict(False, "one recreation serves beside another that it knew nothing of")
if is_slow:
    kill(nodes[FIRST])
    shutil.copytree(TMP / f"n{SECOND}", TMP / f"n{THIRD}", ignore=shutil.ignore_patterns("member"))
    recreate(THIRD, TWO)
else:
    force = "cluster", "force-recover", "--partition", 1, "--accept-data-loss"
    run(*force, "--keep", addrs[SECOND], "--addr", addrs[SECOND])
is_back = within(20, lambda: "confirmed" in read(TWO), 0.5)
stays_back = not within(20, lambda: "confirmed" not in read(TWO), 0.5)
verdict(is_back and stays_back, f"after the way out, a read gives {read(TWO)!r}")
