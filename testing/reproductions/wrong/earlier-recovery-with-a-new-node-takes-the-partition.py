"""After a forced recovery old nodes get errors (P71), and saved commits stay (P1).

Two machines are down, and the third is forced on and gains a new node. Both then die, and one of the
first two is mended and forced on. Now the first survivor and its new node boot. They must not take
the partition back: both sides stop until the operator keeps one.
This is tried until the first recovery has the higher era, or five times.
With `control` they stay off.
"""

import sys
import time

from disputes import expect_stop, keep

from rig import TMP, Cluster, call, need, run, verdict, within

FIRST, SECOND, DEAD, NEW = range(4)


def force(node: int) -> int:
    words = "cluster", "force-recover", "--partition", 0, "--accept-data-loss"
    need(within(30, lambda: not call(*words, "--addr", addrs[node]).returncode, 0.5), "no recovery")
    return int(run("status", "--dir", dirs[node])[0]["epoch"])


for left in reversed(range(5)):
    dirs = [TMP / f"n{left}-{n}" for n in range(4)]
    cluster = Cluster("--memory", "16MiB", spares=1, dirs=dirs).form()
    addrs = cluster.addrs
    run("put", "--addr", cluster.addr, "--shard", 0, "first", "v")
    time.sleep(0.5)
    cluster.kill(SECOND)
    cluster.kill(DEAD)
    earlier = force(FIRST)
    run("cluster", "replace", addrs[DEAD], addrs[NEW], "--addr", addrs[FIRST])
    cluster.kill(FIRST)
    cluster.kill(NEW)
    cluster.start(SECOND)
    if earlier > force(SECOND) or not left:
        break
    cluster.kill(SECOND)

at = "--addr", addrs[SECOND], "--shard", 0
run("put", *at, "later", "confirmed")
if "control" not in sys.argv:
    cluster.start(FIRST, NEW)
    if within(8, lambda: '"value":null' in call("get", *at, "later", "--timeout", "1s").stdout):
        verdict(False, "a new client reads a confirmed key as absent")
    for node in FIRST, NEW, SECOND:
        expect_stop(addrs[node])
    keep(addrs[SECOND])
time.sleep(8)
got = call("get", *at, "later", "--timeout", "10s")
verdict("confirmed" in got.stdout, f"a new client reads: {got.stdout or got.stderr}")
