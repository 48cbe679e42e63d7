"""A node that returns with an old disk should catch up before it answers, also if the copy dates
from just after a forced recovery.
"""

import shutil
import signal
import time

from rig import TMP, Cluster, call, need, parse, run, system, verdict, within

cluster = Cluster(spares=2).form()
first = cluster.addrs[0]


def value(addr, key):
    return [
        it.get("value")
        for it in parse(call("get", "--addr", addr, "--timeout", "5s", "--shard", 1, key).stdout)
    ]


run("put", "--addr", cluster.addr, "--shard", 1, "k", "old")
time.sleep(0.5)
cluster.kill(1)
cluster.kill(2)
time.sleep(3)
run("cluster", "force-recover", "--partition", 0, "--addr", first, "--accept-data-loss")
cluster.children[0].send_signal(signal.SIGSTOP)
system(
    "cp", "-a", cluster.dirs[0], TMP / "snapshot"
)  # a snapshot of the volume that holds the only copy left
cluster.children[0].send_signal(signal.SIGCONT)
for old, new in ((1, 3), (2, 4)):
    need(
        within(
            30,
            lambda: (
                call(
                    "cluster", "replace", cluster.addrs[old], cluster.addrs[new], "--addr", first
                ).returncode
                == 0
            ),
        ),
        "no swap",
    )
cluster.addr = ",".join(cluster.addrs[n] for n in (0, 3, 4))
others = ",".join(cluster.addrs[3:])
need(within(30, cluster.healthy), "three healthy voters never came")
run("put", "--addr", cluster.addr, "--shard", 1, "k", "new")

# One disk of three is rolled back, and nothing else fails.
cluster.kill(0)
shutil.rmtree(cluster.dirs[0])
(TMP / "snapshot").rename(cluster.dirs[0])
cluster.start(0)
within(10, lambda: call("status", "--addr", first, "--timeout", "1s").stdout, 0.01)
read = value(first, "k")
saved = call("put", "--addr", first, "--timeout", "5s", "--shard", 1, "later", "v").returncode == 0
cluster.addr = others
rejoins = within(20, cluster.healthy)
kept = not saved or value(others, "later") == ["v"]
verdict(
    read != ["old"] and kept and rejoins,
    f"the rolled-back node reads {read}, its peers {value(others, 'k')}; a put there is saved: {saved}, and kept: {kept}; "
    f"it rejoins: {rejoins} {cluster.problems()}",
)
