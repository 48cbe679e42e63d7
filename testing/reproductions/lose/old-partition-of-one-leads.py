"""An old disk that says "sole voter" should not lead, also if it names no learner.

A growth is abandoned, the disk is copied, and the node grows for good. The copy is then put back.
Nothing is cut off or paused. The control copies the disk before the growth is abandoned, while it
names learners.
"""

import shutil
import socket
import subprocess
import sys
import time

from rig import (
    TMP,
    call,
    confirm,
    fill,
    free_addrs,
    kill,
    need,
    run,
    settle_doubts,
    spawn,
    stop,
    system,
    verdict,
    within,
)

addrs = free_addrs(5)
dirs = [TMP / f"n{n}" for n in range(5)]


def start(n):
    return spawn("serve", "--cluster", "c", "--dir", dirs[n], "--listen", addrs[n])


(TMP / "t.toml").write_text(
    f'cluster = "c"\nreplicas = 1\nshards = 8\n[zones]\nz0 = ["{addrs[0]}"]\n[[partition]]\nnodes = ["{addrs[0]}"]\n'
)
first = start(0)
run("cluster", "init", TMP / "t.toml")
settle_doubts(addrs[0], "c", operator=False)
fill(addrs[0], list(range(1500)), 8)
run("put", "--addr", addrs[0], "--shard", 0, "k", "old")
slow = [
    spawn("serve", "--cluster", "c", "--dir", dirs[n], "--listen", addrs[n], "--fetch-rate", "1MiB")
    for n in (1, 2)
]
growth = spawn("cluster", "add-replicas", "--addr", addrs[0], f"z1={addrs[1]}", f"z2={addrs[2]}")
need(
    within(20, lambda: (dirs[1] / "replica").exists() and (dirs[2] / "replica").exists()),
    "no growth",
)
time.sleep(1)
for it in (growth, *slow):
    kill(it)


def abandon():
    return run("cluster", "add-replicas", "--addr", addrs[0], "--abandon")


if "control" not in sys.argv:
    abandon()
stop(first)
system("cp", "-a", dirs[0], TMP / "snapshot")
first = start(0)
if "no-catalogue" in sys.argv:
    confirm(addrs[0])
run("put", "--addr", addrs[0], "--shard", 0, "k", "new")
if "control" in sys.argv:
    abandon()
start(3), start(4)
run("cluster", "add-replicas", "--addr", addrs[0], f"z1={addrs[3]}", f"z2={addrs[4]}")
others = f"{addrs[3]},{addrs[4]}"
stale = lost = 0
for turn in range(5):
    stop(first)
    run("put", "--addr", others, "--shard", 0, "k", "new")
    time.sleep(1.5)
    shutil.rmtree(dirs[0])
    system("cp", "-a", TMP / "snapshot", dirs[0])
    first = start(0)
    host, port = addrs[0].split(":")
    within(10, lambda: socket.socket().connect_ex((host, int(port))) == 0, 0.005)
    time.sleep(0.05)
    reading = spawn(
        "get", "--addr", addrs[0], "--shard", 0, "k", "--timeout", "5s", stdout=subprocess.PIPE
    )
    saved = (
        call("put", "--addr", addrs[0], "--shard", 0, f"t{turn}", "v", "--timeout", "5s").returncode
        == 0
    )
    stale += b'"old"' in reading.stdout.read()
    time.sleep(2)
    lost += saved and not any(it.get("key") == f"t{turn}" for it in run("dump", "--addr", others))
verdict(
    not stale and not lost,
    f"in 5 starts on the old disk: {stale} stale reads, and {lost} saved commits lost",
)
