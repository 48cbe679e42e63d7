"""A node whose backup volume is unmounted should count failures or become overdue, not back up onto
the disk beneath and report health.

--backup-to is the volume's mount point. With `control` it is a folder on the volume. Needs root.
"""

import sys

from isolation import isolate

isolate()
import time
import urllib.request
from pathlib import Path

from rig import TMP, call, free_addrs, mount, need, parse, run, serve, system, verdict, within

volume, (metrics,) = mount("volume", "-t", "tmpfs", "none"), free_addrs(1)
point = mount("backups", "--bind", volume)
inner = "prod" if sys.argv[1:] == ["control"] else ""
(point / inner).mkdir(exist_ok=True)
node, addr = serve(
    TMP / "store",
    "--shards",
    8,
    "--backup-to",
    point / inner,
    "--backup-every",
    "1s",
    "--metrics",
    metrics,
)


def newest(top: Path) -> int:
    return max(
        (
            b["seq"]
            for b in parse(call("backup", "list", "--from", top / inner / "partition-0").stdout)
            if b["state"] == "complete"
        ),
        default=-1,
    )


run("put", "--addr", addr, "--shard", 0, "k", "before")
need(within(20, lambda: newest(volume) == 1), "no backup was made")
system("umount", "--lazy", point)
time.sleep(3)


def gauge(name):
    return next(
        float(line.split()[-1])
        for line in urllib.request.build_opener(urllib.request.ProxyHandler({}))
        .open(f"http://{metrics}/metrics")
        .read()
        .decode()
        .split("\n")
        if line.startswith(f"shardroot_{name}")
    )


failures = gauge("backup_failures_total")
for n in range(8):
    seq = run("put", "--addr", addr, "--shard", 0, "k", n)[0]["seq"]
    time.sleep(1)
failures, age = gauge("backup_failures_total") - failures, gauge("backup_age_seconds")
verdict(
    failures > 0 or age > 6,
    f"the store is at seq {seq}, the volume's newest backup at {newest(volume)}, and the disk beneath has one at "
    f"{newest(point)}; {failures:.0f} failures, age {age:.1f} s",
)
