"""Of two catalogues that never met, neither may answer once they do, whatever the clocks said.

One is added beside partition 0, and both go down. Partition 1, which was off, gets another by a clock that
is an hour slow. Then the first boots, with lists that may be out of date. The cluster must ask for a new
catalogue, and that command must work. With `right-clock` the second has the higher generation.
"""

import sys

from rig import TMP, call, free_addrs, kill, need, run, spawn, verdict, within

from harness.clock import Clock
from harness.launch import three_zones, topology

ZERO, ONE = range(2)
FIRST, SECOND, THIRD = range(2, 5), range(5, 8), range(8, 11)
addrs, nodes = free_addrs(11), {}


def start(*numbers: int) -> None:
    for n in numbers:
        nodes[n] = spawn("serve", "--cluster", "c", "--dir", TMP / f"n{n}", "--listen", addrs[n])


def add(crew: range, seed: int, *flags: object, wrap: object = ()) -> None:
    start(*crew)
    words = "cluster", "add-catalogue", *(f"z{n}={addrs[n]}" for n in crew), *flags
    done = call(*words, "--addr", addrs[seed], wrap=wrap)
    need(not done.returncode, done.stderr)


def asks() -> bool:
    return "add-catalogue --recreate" in call("cluster", "status", "--addr", addrs[ONE]).stdout


crews = [[addr] for addr in addrs[:2]]
plan = topology(three_zones(addrs[:2]), crews, cluster="c", replicas=1, shards=8)
(TMP / "topology.toml").write_text(plan)
start(ZERO, ONE)
run("cluster", "init", TMP / "topology.toml")
kill(nodes[ONE])
add(FIRST, ZERO)
for n in ZERO, *FIRST:
    kill(nodes[n])
start(ONE)
add(SECOND, ONE, wrap=Clock(TMP, 5 if "right-clock" in sys.argv else -3600).wrap)

start(ZERO, *FIRST)
need(within(90, lambda: any(it.poll() is not None for it in nodes.values())), "the two never meet")
if not within(40, asks, 0.5):
    verdict(False, "one catalogue answers beside another that it knew nothing of")
add(THIRD, ONE, "--recreate")
# It has restarted alone, and no list is left to show that its disk is current.
run("cluster", "confirm", addrs[ZERO], "--addr", addrs[ZERO])
is_sound = within(
    40, lambda: not call("cluster", "status", "--check", "--addr", addrs[ZERO]).returncode, 0.5
)
verdict(is_sound, call("cluster", "status", "--addr", addrs[ZERO]).stdout)
