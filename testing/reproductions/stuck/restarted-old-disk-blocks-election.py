"""An old disk that has run alone for a while should not stop two members that hold
every commit, also if its node restarts before they are up.

A snapshot from the middle of a growth is put back while all three machines are off. That machine
boots first, must not lead, is killed and starts again. Then the others boot. No client writes. In
the control it is not killed.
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
    return spawn(
        "serve",
        "--cluster",
        "c",
        "--dir",
        dirs[n],
        "--listen",
        addrs[n],
        *flags,
        stderr=sys.stderr if os.environ.get("LOGS") else subprocess.DEVNULL,
    )


(TMP / "t.toml").write_text(
    f'cluster = "c"\nreplicas = 1\nshards = 8\n[zones]\nz0 = ["{addrs[0]}"]\n[[partition]]\nnodes = ["{addrs[0]}"]\n'
)
grow = ("cluster", "add-replicas", "--addr", addrs[0], f"z1={addrs[1]}", f"z2={addrs[2]}")
first = start(0)
run("cluster", "init", TMP / "t.toml")
settle_doubts(addrs[0], "c", operator=False)
fill(addrs[0], list(range(1500)), 8)
slow = [start(n, "--fetch-rate", "1MiB") for n in (1, 2)]
growth = spawn(*grow)
need(
    within(20, lambda: (dirs[1] / "replica").exists() and (dirs[2] / "replica").exists()),
    "no growth",
)
time.sleep(1)
for it in (growth, *slow):
    kill(it)
first.send_signal(signal.SIGSTOP)  # a volume's snapshot is of one instant
time.sleep(0.2)
system("cp", "-a", dirs[0], TMP / "snapshot")
first.send_signal(signal.SIGCONT)
nodes = [first, start(1), start(2)]


def healthy():
    return call("cluster", "status", "--addr", everyone, "--check").returncode == 0


need(within(60, healthy, 0.3), "it did not grow")
# One ordinary restart, and so one more election.
stop(nodes[0])
nodes[0] = start(0)
need(within(60, healthy, 0.3), "it did not heal")
run(
    "apply",
    "--addr",
    everyone,
    stdin=lines({"ops": [put(1, f"later{n}", "v")]} for n in range(100)),
)
time.sleep(1)
for it in nodes:
    kill(it)

shutil.rmtree(dirs[0])
system("cp", "-a", TMP / "snapshot", dirs[0])
old = start(0)
if within(20, lambda: '"leader"' in call("status", "--addr", addrs[0], "--timeout", "1s").stdout):
    verdict(False, "the old disk has elected itself")
if "control" not in sys.argv:
    (stop if "clean" in sys.argv else kill)(old)
    start(0)
    time.sleep(0.5)
start(1), start(2)


def reads():
    return call(
        "get", "--addr", f"{addrs[1]},{addrs[2]}", "--shard", 1, "later99", "--timeout", "2s"
    )


if within(20, lambda: '"v"' in reads().stdout, 0.5):
    verdict(True, "it healed by itself, with every commit")
print(
    *[
        p["message"]
        for s in parse(call("cluster", "status", "--addr", everyone).stdout)
        for p in s["problems"]
    ],
    sep="\n",
)
forced = call(
    "cluster", "force-recover", "--partition", 0, "--addr", addrs[1], "--accept-data-loss"
)
if forced.returncode:
    print(forced.stderr)
    verdict(False, f"the commits cannot be read, and the recovery says: {forced.stderr}")
later = sum(it.get("key", "").startswith("later") for it in run("dump", "--addr", everyone))
verdict(
    False,
    f"it waited for 20 s; force-recover through a sound member exits 0, and {later} of the 100 commits that two running members hold are left",
)
