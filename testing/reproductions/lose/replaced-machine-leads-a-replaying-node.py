"""A machine that was replaced while it was dead should never lead again, whatever its former peers
are doing when it comes back.

Of the partition's first three nodes, one died and was replaced, and one was replaced and waits,
emptied, as a spare. The third loses its disk, and replays the history. Meanwhile the dead machine
boots, and the two new members are out of reach for up to 20 seconds. The replaying node is not
restarted, and no snapshot is put back. With `control` the dead machine stays off.
"""

import os
import shutil
import signal
import sys
import time

from rig import Cluster, call, lines, need, parse, put, run, verdict, within

EMPTIED, DEAD, SPARE, REAL = 0, 1, 2, (3, 4)
cluster = Cluster(
    "--fetch-rate", "16MiB", spares=2
).form()  # The rate only makes the replay long enough to aim at.
own, real = cluster.addrs[EMPTIED], ",".join(cluster.addrs[n] for n in REAL)


def read(addr):
    return [
        (it["value"], it["seq"])
        for it in parse(call("get", "--addr", addr, "--timeout", "5s", "--shard", 1, "k").stdout)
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


def signal_real(number):
    return [cluster.children[n].send_signal(number) for n in REAL]


run("put", "--addr", cluster.addr, "--shard", 1, "k", "old")
bulk = ({"ops": [put(n % 8, f"bulk/{n}", os.urandom(8000).hex())]} for n in range(2500))
run("apply", "--addr", cluster.addr, "--in-flight", 32, stdin=lines(bulk))
need(within(30, cluster.healthy), "a follower stays behind")
time.sleep(3)
cluster.kill(DEAD)
for gone, new in zip((DEAD, SPARE), REAL, strict=False):
    need(within(30, lambda: replace(gone, new)), "no swap")
cluster.stop(SPARE)
shutil.rmtree(cluster.dirs[SPARE])
cluster.start(SPARE)
cluster.addr = f"{own},{real}"
need(within(30, cluster.healthy), "three healthy voters never came")
saved = run("put", "--addr", cluster.addr, "--shard", 1, "k", "new")[0]["seq"]

cluster.kill(EMPTIED)
shutil.rmtree(cluster.dirs[EMPTIED])
cluster.start(EMPTIED)
need(within(30, lambda: replayed() > 2 << 20, 0.01), "the node did not replay")
cluster.start(*[DEAD] * (sys.argv[1:] != ["control"]))
time.sleep(0.5)
signal_real(signal.SIGSTOP)
need(replayed() < 32 << 20, "the replay was over too soon")
during: list[object] = []
within(15, lambda: during.extend(read(cluster.addr)) or during)
receipt = (
    parse(call("put", "--addr", cluster.addr, "--timeout", "3s", "--shard", 1, "later", "v").stdout)
    if during
    else []
)
signal_real(signal.SIGCONT)
time.sleep(12)
after = [answer for addr in (own, real) for answer in read(addr)]
verdict(
    all(value == "new" for value, _ in during + after) and len(after) == 2,
    f"'new' was saved as seq {saved}; in the outage a client reads {during}, and a put is saved as {[r.get('seq') for r in receipt]}; "
    f"12 s after it, through the emptied node and the other two, {after}; status: {cluster.problems()}",
)
