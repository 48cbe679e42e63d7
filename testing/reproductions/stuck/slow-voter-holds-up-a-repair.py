"""One damaged copy should be repaired by itself (P65, P74), also beside a voter that keeps pace
half a second behind (bug 144).

One of three disks takes 500 ms a sync, and there are 50 commits a second. A sector of a table on
the other follower is lost. With `control` the slow disk takes 20 ms.
"""

import subprocess
import sys
import threading
import time
from contextlib import suppress

from rig import TMP, Cluster, call, fill, lines, need, put, run, spawn, verdict, within

log = (TMP / "log").open("ab")
cluster = Cluster("--scrub-period", "1s", stderr=log.fileno()).form()
fill(cluster.addr, list(range(100)), 8)
run("compact", "--addr", cluster.addr)
leader = cluster.leader()
slow, damaged = (leader + 1) % 3, (leader + 2) % 3
cluster.stop(slow)
cluster.start(slow, flags=("--fsync-delay", "20ms" if "control" in sys.argv else "500ms"))
need(
    within(
        30,
        lambda: (
            '"recovering"' not in (it := call("status", "--addr", cluster.addr).stdout)
            and '"down"' not in it
        ),
    ),
    "it did not return",
)
load = spawn("apply", "--addr", cluster.addr, stdin=subprocess.PIPE)
flowing = threading.Event()


def feed() -> None:
    with suppress(OSError, ValueError):
        while flowing.wait():
            load.stdin.write(lines([{"ops": [put(2, "k", "v")]}]).encode())
            load.stdin.flush()
            time.sleep(0.02)


flowing.set()
threading.Thread(target=feed, daemon=True).start()
time.sleep(3)
with next((cluster.dirs[damaged] / "tables").glob("00001-*")).open("r+b") as table:
    table.seek(5000)
    table.write(bytes(512))
need(within(10, lambda: "found damage" in (TMP / "log").read_text()), "the damage was not found")


def is_repaired():
    return call("verify", "--dir", cluster.dirs[damaged]).returncode == 0


if within(45, is_repaired, 1):
    verdict(True, "it was repaired")
said = cluster.problems()
flowing.clear()
print("once the load stops, it is repaired:", within(15, is_repaired, 1))
verdict(False, f"45 s after the damage was found it is not repaired: {said}")
