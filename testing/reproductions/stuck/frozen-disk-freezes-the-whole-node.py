"""A voter whose disk has hung should not hold up an election (bug 319, replication.md).

A follower's file system is frozen under a light load. A few clients call that node, and the leader
restarts. It is tried up to three times. With `control` the load pauses before the freeze, and goes
on after the restart. Needs root, a mount namespace of its own, mkfs.ext4 and fsfreeze.
"""

import subprocess
import sys
import threading
import time
from contextlib import suppress

from rig import (
    TMP,
    Cluster,
    call,
    cleanup,
    lines,
    need,
    put,
    spawn,
    system,
    verdict_now,
    volume,
    within,
)

HUNG = 2
disk = volume("disk", "ext4", "400M")
cluster = Cluster("--memory", "64MiB", dirs=[TMP / "a", TMP / "b", disk / "c"]).form()
sound, is_on = ",".join(cluster.addrs[:HUNG]), threading.Event()
writer = spawn("apply", "--addr", sound, stdin=subprocess.PIPE)


def load():
    with suppress(OSError):
        for n in range(10**9):
            is_on.wait()
            writer.stdin.write(
                lines([{"ops": [put((n + s) % 8, f"k{n}", "v") for s in (0, 3)]}]).encode()
            )
            writer.stdin.flush()
            time.sleep(0.002)


def saves():
    return call("put", "--addr", sound, "--timeout", "1s", "--shard", 0, "k", "v").returncode == 0


(TMP / "large").write_text(lines([{"ops": [put(1, "large", "v" * (4 << 20))]}]))
threading.Thread(target=load, daemon=True).start()
for turn in range(3):
    while cluster.leader() == HUNG:
        cluster.stop(HUNG)
        cluster.start(HUNG)
    need(within(30, cluster.healthy), "the partition is not healthy")
    leader = cluster.leader()
    is_on.set()
    time.sleep(1.5)
    if "control" in sys.argv:
        is_on.clear()
        time.sleep(3)
    system("fsfreeze", "-f", disk)
    cleanup.callback(subprocess.run, ["fsfreeze", "-u", disk], capture_output=True)
    time.sleep(0.3)
    # Clients that know only that node. It allocates memory for them.
    for _ in range(4):
        spawn(
            "apply", "--addr", cluster.addrs[HUNG], "--timeout", "1s", stdin=(TMP / "large").open()
        )
        spawn("dump", "--addr", cluster.addrs[HUNG], "--timeout", "1s")
        spawn("status", "--addr", cluster.addrs[HUNG])
    time.sleep(2)
    cluster.kill(leader)
    cluster.start(leader)
    is_on.set()
    if not within(20, saves):
        verdict_now(
            False,
            f"in turn {turn}, commits stop for 20 s: {[it for it in cluster.problems() if it.startswith(cluster.addrs[HUNG])]}",
        )
    system("fsfreeze", "-u", disk)
verdict_now(True, "commits resumed three times")
