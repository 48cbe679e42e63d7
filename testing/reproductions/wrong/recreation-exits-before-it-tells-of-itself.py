"""When two recreations that never met do, one exits and the other serves nothing (failures.md; 1263).

As wrong/earlier-recreation-answers-for-a-later-one, but the node through which the second was made is down when they
meet. So only the second's own node can tell of it. With `control` that node is up. With `right-clock` no clock is wrong:
the first is paused while the second is made, saves a key once it runs again, and then meets the second.
"""

import signal
import sys
import time

from rig import TMP, call, free_addrs, kill, need, run, spawn, verdict, within

from harness.clock import Clock
from harness.launch import three_zones, topology

ZERO, LOST, TWO, FIRST, SECOND = range(5)
addrs, nodes = free_addrs(5), {}
is_slow = "right-clock" not in sys.argv


def start(*numbers: int) -> None:
    for n in numbers:
        nodes[n] = spawn("serve", "--cluster", "c", "--dir", TMP / f"n{n}", "--listen", addrs[n])


def recreate(node: int, seed: int, wrap: object = ()) -> None:
    start(node)
    words = "cluster", "add-partition", "--recreate", 1, f"a={addrs[node]}", "--accept-data-loss"
    need(
        within(30, lambda: not call(*words, "--addr", addrs[seed], wrap=wrap).returncode), "failed"
    )


def at(node: int) -> tuple[object, ...]:
    return "--addr", addrs[node], "--partition", 1, "--shard", 0, "--timeout", "2s"


crews = [[addr] for addr in addrs[:3]]
plan = topology(three_zones(addrs[:3]), crews, cluster="c", replicas=1, shards=8)
(TMP / "topology.toml").write_text(plan)
start(ZERO, LOST, TWO)
run("cluster", "init", TMP / "topology.toml")
for n in LOST, TWO:
    kill(nodes[n])
recreate(FIRST, ZERO)
kill(nodes[ZERO])
if is_slow:
    kill(nodes[FIRST])
else:
    nodes[FIRST].send_signal(signal.SIGSTOP)
    time.sleep(2)
start(TWO)
recreate(SECOND, TWO, Clock(TMP, -3600).wrap if is_slow else ())
exits, stays, its_witness = (SECOND, FIRST, TWO) if is_slow else (FIRST, SECOND, ZERO)
kill(nodes[TWO])
nodes[exits].send_signal(signal.SIGCONT)
run("put", *at(exits), "later", "confirmed")
start(*([ZERO, FIRST] if is_slow else [TWO]), *[its_witness] * ("control" in sys.argv))
need(within(120, lambda: nodes[exits].poll() is not None), "the two never meet")
time.sleep(40)
done = call("get", *at(stays), "later")
verdict('"value":null' not in done.stdout, f"40 s after they met: {done.stdout or done.stderr}")
