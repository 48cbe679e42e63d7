"""A node that returns with an empty disk should catch up before it votes or answers, also if it is
restarted half way.

No snapshot is put back. One machine was dead for a while, so the partition's history has a stretch
with two voters. Both of the node's first peers have been replaced since, and one of those machines,
emptied as the manual says, waits as a spare. Now the node loses its disk, and replays that history.
The power fails meanwhile, and it and the spare come back a few seconds before the others. With
`control` the spare's machine stays off. With `together` all four start at once, and it is a race.
"""

import os
import shutil
import sys
import time

from rig import Cluster, call, lines, need, parse, put, run, verdict, within

EMPTIED, DEAD, SPARE, REAL = 0, 1, 2, (3, 4)
cluster = Cluster(
    "--fetch-rate", "16MiB", spares=2
).form()  # The rate only makes the replay long enough to aim at.
own, real = cluster.addrs[EMPTIED], ",".join(cluster.addrs[n] for n in REAL)


def value(addr, key):
    return [
        it.get("value")
        for it in parse(call("get", "--addr", addr, "--timeout", "5s", "--shard", 1, key).stdout)
    ]


def replace(gone, new):
    return (
        call(
            "cluster", "replace", cluster.addrs[gone], cluster.addrs[new], "--addr", own
        ).returncode
        == 0
    )


def replayed():
    return sum(f.stat().st_size for f in cluster.dirs[EMPTIED].glob("logs/*.log"))


cluster.kill(DEAD)
time.sleep(9)  # it becomes a learner
run("put", "--addr", cluster.addr, "--shard", 1, "k", "old")
bulk = ({"ops": [put(n % 8, f"bulk/{n}", os.urandom(8000).hex())]} for n in range(4000))
run("apply", "--addr", cluster.addr, "--in-flight", 32, stdin=lines(bulk))
for gone, new in zip((DEAD, SPARE), REAL, strict=False):
    need(within(30, lambda: replace(gone, new)), "no swap")
cluster.stop(SPARE)
shutil.rmtree(cluster.dirs[SPARE])
cluster.addr = f"{own},{real}"
need(within(30, cluster.healthy), "three healthy voters never came")
saved = run("put", "--addr", cluster.addr, "--shard", 1, "k", "new")[0]["seq"]

cluster.kill(EMPTIED)
shutil.rmtree(cluster.dirs[EMPTIED])
cluster.start(EMPTIED)
need(within(30, lambda: replayed() > 12 << 20, 0.01), "the node did not replay")
for node in (EMPTIED, *REAL):
    cluster.kill(node)
need(replayed() < 56 << 20, "the replay was over too soon")
mode = "".join(sys.argv[1:])
cluster.start(EMPTIED, *[SPARE] * (mode != "control"), *REAL * (mode == "together"))
within(10, lambda: call("status", "--addr", own, "--timeout", "1s").stdout, 0.01)
first = value(cluster.addr, "k")
cluster.start(*REAL * (mode != "together"))
cluster.addr = real
heals = within(20, cluster.healthy)
then = parse(call("get", "--addr", real, "--timeout", "5s", "--shard", 1, "k").stdout)
verdict(
    first != ["old"] and heals and [it["value"] for it in then] == ["new"],
    f"'new' was saved as seq {saved}; a client reads {first}, and with all nodes up, through the two that have every commit, "
    f"{[(it['value'], it['seq']) for it in then]}; status: {cluster.problems()}",
)
