"""A lone node is killed under load, and another program fills its disk before it starts again.
Reads of all shards should then keep it within `--memory` plus 128 MiB.

`control` leaves the disk's room alone. Needs root.
"""

from isolation import isolate

isolate()
import os
import shutil
import sys
import time
from contextlib import suppress

from rig import call, kill, lines, mount, need, parse, peak_mib, serve, spawn, verdict

BUDGET, SHARDS = 256, 256
FLAGS = ["--memory", f"{BUDGET}MiB"]
disk = mount("disk", "-t", "tmpfs", "-o", "size=5g", "tmpfs")
store = disk / "s"


def log_mib() -> int:
    total = 0
    for entry in os.scandir(store / "logs"):
        with suppress(FileNotFoundError):
            total += entry.stat().st_size
    return total >> 20


node, addr = serve(store, "--shards", SHARDS, *FLAGS)
load = spawn("bench", "--addr", addr, "--workload", "even", "--peak", "--duration", "60s")
deadline = time.monotonic() + 40
while (logs := log_mib()) < BUDGET * 1.35 and time.monotonic() < deadline:
    time.sleep(0.02)
kill(node)
kill(load)
need(logs >= BUDGET * 1.35, f"only {logs} MiB of logs")
if "control" not in sys.argv:
    with (disk / "filler").open("wb") as file:
        os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(disk).free - (8 << 20))
node, addr = serve(store, *FLAGS, "--fsync-delay", "10ms")  # it also shows without, but not always
scans = lines({"scan": {"shard": n, "limit": 1}} for n in range(SHARDS))
answers = parse(call("apply", "--addr", addr, stdin=scans).stdout)
need(sum("entries" in answer for answer in answers) == SHARDS, "the reads failed")
peak = peak_mib(node)
verdict(peak <= BUDGET + 128, f"{peak} MiB against {BUDGET + 128}, with {logs} MiB of logs")
