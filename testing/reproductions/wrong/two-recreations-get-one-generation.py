"""Of two recreations that never met, neither may serve without the other's commits once they meet (failures.md; 1263).

A lone partition is recreated once by a clock that is an hour fast. Later it is lost, and is recreated twice, with right
clocks, by commands that know nothing of each other. Each saves a key. Then all boot. With `control` no clock was fast.
With `twins` both commands' clocks read the same second, and the way out that the nodes name must work.
"""

import shutil
import sys
import threading
import time

from recreations import addrs, at, form, nodes, recreate, start

from rig import TMP, call, kill, need, run, verdict, within

from harness.clock import Clock

ZERO, ORIGINAL, TWO, LOST, FIRST, SECOND, THIRD = range(7)
are_twins, are_made = "twins" in sys.argv, threading.Event()


def hold(clock: Clock, second: int) -> None:
    while not are_made.wait(0.001):
        clock.shift(second - int(time.time()))


form()
kill(nodes[ORIGINAL])
clock, wrap = Clock(TMP, 0 if "control" in sys.argv else 3600), ()
if are_twins:
    # The first takes this second. The others take the next, even if the clock slips into that.
    threading.Thread(target=hold, args=(clock, int(time.time()) + 60), daemon=True).start()
    wrap = clock.wrap
recreate(LOST, ZERO, clock.wrap)
time.sleep(2)
for n in LOST, TWO:
    kill(nodes[n])
recreate(FIRST, ZERO, wrap)
run("put", *at(FIRST), "earlier", "confirmed")
for n in ZERO, FIRST:
    kill(nodes[n])
time.sleep(2)
start(TWO)
recreate(SECOND, TWO, wrap)
are_made.set()
run("put", *at(SECOND), "later", "confirmed")

start(ZERO, FIRST)
time.sleep(60)
alive = [n for n in (FIRST, SECOND) if nodes[n].poll() is None]
wrong = []
for n in ZERO, TWO, *alive:
    for key in "earlier", "later":
        done = call("get", *at(n), key)
        wrong += [f"{key} through node {n}"] * ('"value":null' in done.stdout)
if wrong or not are_twins:
    verdict(not wrong, f"a minute after all have met, confirmed keys read as absent: {wrong}")

need(len(alive) == 2, "they took different generations")
force = "cluster", "force-recover", "--partition", 1, "--accept-data-loss", "--keep", addrs[FIRST]
for words in force, ("cluster", "status"):
    done = call(*words, "--addr", addrs[TWO])
    if "cluster add-partition --recreate" not in done.stdout + done.stderr:
        verdict(False, f"{words[1]} does not name the way out: {done.stdout} {done.stderr}")
for n in alive:
    kill(nodes[n])
shutil.copytree(TMP / f"n{SECOND}", TMP / f"n{THIRD}", ignore=shutil.ignore_patterns("member"))
recreate(THIRD, TWO)
is_back = within(20, lambda: "confirmed" in call("get", *at(TWO), "later").stdout, 0.5)
verdict(is_back, "the way out does not bring the kept side back")
