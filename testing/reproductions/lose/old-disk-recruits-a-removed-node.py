"""A node that returns with an old disk should catch up before it answers, also if the copy dates
from a time with two voters.

A machine dies, and one survivor's volume is snapshotted before it is replaced. Later the other
survivor is replaced too, and its machine, emptied as the manual says, waits as a spare. Then that
one snapshot is put back. The old log names two voters: itself and the spare. With PAUSE=0 the real
members are not paused, and it is a race with their next call.
"""

import os
import shutil
import signal
import time
from collections.abc import Iterable

from rig import TMP, Cluster, call, need, parse, run, system, verdict, within

OLD, DEAD, SPARE, REAL = 0, 1, 2, (3, 4)
cluster = Cluster(spares=2).form()
old, real = cluster.addrs[OLD], ",".join(cluster.addrs[n] for n in REAL)


def value(addr, key):
    return [
        it.get("value")
        for it in parse(call("get", "--addr", addr, "--timeout", "5s", "--shard", 1, key).stdout)
    ]


def replace(gone, new):
    return (
        call(
            "cluster", "replace", cluster.addrs[gone], cluster.addrs[new], "--addr", old
        ).returncode
        == 0
    )


def signal_all(nodes: Iterable[int], number: int) -> None:
    for node in nodes:
        cluster.children[node].send_signal(number)


cluster.kill(DEAD)
time.sleep(8)  # it becomes a learner
run("put", "--addr", cluster.addr, "--shard", 1, "k", "old")
time.sleep(0.5)
signal_all([OLD], signal.SIGSTOP)
system("cp", "-a", cluster.dirs[OLD], TMP / "snapshot")
signal_all([OLD], signal.SIGCONT)
for gone, new in zip((DEAD, SPARE), REAL, strict=False):
    need(within(30, lambda: replace(gone, new)), "no swap")
cluster.stop(SPARE)
shutil.rmtree(cluster.dirs[SPARE])
cluster.start(SPARE)
cluster.addr = f"{old},{real}"
need(within(30, cluster.healthy), "three healthy voters never came")
run("put", "--addr", cluster.addr, "--shard", 1, "k", "new")

# One disk of three is rolled back, and the other two nodes are out of its reach for a few seconds.
cluster.kill(OLD)
shutil.rmtree(cluster.dirs[OLD])
(TMP / "snapshot").rename(cluster.dirs[OLD])
paused = REAL if os.environ.get("PAUSE") != "0" else ()
signal_all(paused, signal.SIGSTOP)
cluster.start(OLD)
within(10, lambda: call("status", "--addr", old, "--timeout", "1s").stdout, 0.01)
read = value(old, "k")
saved = call("put", "--addr", old, "--timeout", "5s", "--shard", 1, "later", "v").returncode == 0
signal_all(paused, signal.SIGCONT)
cluster.addr = real
rejoins = within(20, cluster.healthy)
kept = not saved or value(real, "later") == ["v"]
verdict(
    read != ["old"] and kept,
    f"the rolled-back node reads {read}, its peers {value(real, 'k')}; a put there is saved: {saved}, and kept: {kept}; "
    f"it rejoins: {rejoins} {cluster.problems()}",
)
