"""A schedule whose rate is ample for what changes should make a backup each period.

A store of 48 MB is backed up once. Then it takes ten small commits a second, with --backup-every
2s, --backup-keep 10s and --backup-rate 2MiB. The control keeps its backups for a day.
"""

import sys
import time
import urllib.request

from rig import TMP, fill, free_addrs, run, serve, stop, verdict

keep = "1d" if "control" in sys.argv else "10s"
place, store, (metrics,) = TMP / "place", TMP / "store", free_addrs(1)
place.mkdir()
node, addr = serve(store, "--shards", 8)
fill(addr, list(range(3000)), 8)
run("compact", "--addr", addr)
run("backup", "--dir", store, "--to", place / "partition-0")
stop(node)
node, addr = serve(
    store,
    "--backup-to",
    place,
    "--backup-every",
    "2s",
    "--backup-keep",
    keep,
    "--backup-rate",
    "2MiB",
    "--metrics",
    metrics,
)
opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def gauge(name: str) -> float:
    text = opener.open(f"http://{metrics}/metrics").read().decode()
    return next(
        (
            float(line.split()[-1])
            for line in text.split("\n")
            if line.startswith(f"shardroot_{name}")
        ),
        0,
    )


def newest():
    return max(
        int(file.name.split(".")[0]) for file in (place / "partition-0/backups").glob("*.backup")
    )


began, oldest = time.monotonic(), 0.0
while time.monotonic() < began + 45:
    run("put", "--addr", addr, "--shard", 0, "tick", "x")
    if newest() > 1 and time.monotonic() > began + 20:
        oldest = max(oldest, gauge("backup_age_seconds"))
    time.sleep(0.1)
made = newest() - 1
verdict(
    made >= 12,
    f"{made} backups in 45 s, where 22 were due; the age reached {oldest:.0f} s; {gauge('backup_failures_total'):.0f} failures",
)
