"""An old disk that has started alone should cast no trusted vote in the next election, so
that the partition waits for the member that holds its last commits.

A snapshot is taken in a growth, and the first node restarts a few times before that ends. Later B
is paused, A and C save 100 commits and are killed, and A comes back on the snapshot. B goes on 5 s
later, and C 4 s after that. In the control B goes on before A starts.
"""

import os
import shutil
import signal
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
    lines,
    need,
    parse,
    put,
    run,
    settle_doubts,
    spawn,
    stop,
    system,
    verdict,
    within,
)

addrs = free_addrs(3)
dirs, everyone = [TMP / f"n{n}" for n in range(3)], ",".join(addrs)


def start(n, *flags):
    log = sys.stderr if os.environ.get("LOGS") else subprocess.DEVNULL
    return spawn(
        "serve", "--cluster", "c", "--dir", dirs[n], "--listen", addrs[n], *flags, stderr=log
    )


def healthy():
    return call("cluster", "status", "--addr", everyone, "--check").returncode == 0


def puts(addr, key):
    return call("put", "--addr", addr, "--timeout", "2s", "--shard", 0, key, "v")


(TMP / "t.toml").write_text(
    f'cluster = "c"\nreplicas = 1\nshards = 8\n[zones]\nz0 = ["{addrs[0]}"]\n[[partition]]\nnodes = ["{addrs[0]}"]\n'
)
a = start(0)
run("cluster", "init", TMP / "t.toml")
settle_doubts(addrs[0], "c", operator=False)
fill(addrs[0], list(range(1000)), 8)
slow = [start(n, "--fetch-rate", "1MiB") for n in (1, 2)]
growth = spawn("cluster", "add-replicas", "--addr", addrs[0], f"z1={addrs[1]}", f"z2={addrs[2]}")
need(within(20, lambda: all((it / "replica").exists() for it in dirs)), "no growth")
time.sleep(1)
for it in (growth, *slow):
    kill(it)
a.send_signal(signal.SIGSTOP)  # a volume's snapshot is of one instant
time.sleep(0.2)
system("cp", "-a", dirs[0], TMP / "snapshot")
a.send_signal(signal.SIGCONT)
# The true partition comes to have a later term than the snapshot would take.
for _ in range(5):
    stop(a)
    a = start(0)
    if "no-catalogue" in sys.argv:
        confirm(addrs[0])
    need(within(20, lambda: puts(addrs[0], "k").returncode == 0), "A did not lead again")
b, c = start(1), start(2)
need(within(60, healthy, 0.3), "it did not grow")
run("put", "--addr", everyone, "--shard", 0, "grown", "v")
time.sleep(1)

b.send_signal(signal.SIGSTOP)
others = f"{addrs[0]},{addrs[2]}"
fill(others, list(range(1500)), 8)  # more than B's sockets hold
saved = run(
    "apply", "--addr", others, stdin=lines({"ops": [put(1, f"later{n}", "v")]} for n in range(100))
)
kill(a), kill(c)
shutil.rmtree(dirs[0])
system("cp", "-a", TMP / "snapshot", dirs[0])
if "control" in sys.argv:
    b.send_signal(signal.SIGCONT)
old = start(0)
time.sleep(5)
b.send_signal(signal.SIGCONT)


def reads(addr):
    return call("get", "--addr", addr, "--shard", 1, "later99", "--timeout", "2s")


time.sleep(4)
start(2)
if within(15, lambda: '"v"' in reads(everyone).stdout, 0.5):
    verdict(True, "it waited for C, and has every commit")
print(
    *[
        p["message"]
        for s in parse(call("cluster", "status", "--addr", everyone).stdout)
        for p in s["problems"]
    ],
    sep="\n",
)
forced = call(
    "cluster", "force-recover", "--partition", 0, "--addr", addrs[2], "--accept-data-loss"
)
print("force-recover:", forced.returncode, forced.stderr)
# What the old disk's status asks for.
kill(old)
shutil.rmtree(dirs[0])
start(0)
need(
    within(30, lambda: puts(everyone, "new").returncode == 0, 0.5), "no commits even with A emptied"
)
later = sum(it.get("key", "").startswith("later") for it in run("dump", "--addr", everyone))
verdict(
    False,
    f"B led with the old disk's vote, and nothing was served with all three up; once the old disk is emptied, {later} of 100 saved commits are left",
)
