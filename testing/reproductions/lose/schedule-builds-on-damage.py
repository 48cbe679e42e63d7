"""Scheduled backups should not go on for good on top of a damaged pack, prune the others, and
report that all is covered.

One bit of one pack is flipped. Later the newest backup should restore, or the node should count a
failure or be overdue.
"""

import time
import urllib.request

from rig import TMP, call, fill, free_addrs, need, parse, run, serve, stop, verdict

place, (metrics,) = TMP / "place", free_addrs(1)
place.mkdir()
node, addr = serve(
    TMP / "store",
    "--shards",
    8,
    "--backup-to",
    place,
    "--backup-every",
    "2s",
    "--backup-keep",
    "6s",
    "--scrub-period",
    "2s",
    "--metrics",
    metrics,
)
fill(addr, list(range(200)), 8)
seq = run("compact", "--addr", addr)[-1]["seq"]


def listed():
    return [
        line
        for line in parse(call("backup", "list", "--from", place / "partition-0").stdout)
        if line["state"] == "complete"
    ]


def commit_for(seconds: int) -> None:
    for n in range(seconds):
        run("put", "--addr", addr, "--shard", 0, "tick", n)
        time.sleep(1)


commit_for(14)
need(listed() and listed()[-1]["seq"] > seq, "no backup was made")
pack = max((place / "partition-0/packs").iterdir(), key=lambda file: file.stat().st_size)
with pack.open("r+b") as file:
    file.seek(pack.stat().st_size // 2)
    byte = file.read(1)[0]
    file.seek(-1, 1)
    file.write(bytes([byte ^ 1]))
before = listed()[-1]["backup"]
commit_for(30)
text = (
    urllib.request.build_opener(urllib.request.ProxyHandler({}))
    .open(f"http://{metrics}/metrics")
    .read()
    .decode()
)


def gauge(name):
    return next(
        float(line.split()[-1]) for line in text.split("\n") if line.startswith(f"shardroot_{name}")
    )


stop(node)
restored = call("restore", "--from", place / "partition-0", "--dir", TMP / "restored")
has_told = gauge("backup_failures_total") > 0 or gauge("backup_age_seconds") > 6
verdict(
    restored.returncode == 0 or has_told,
    f"{listed()[-1]['backup'] - before} more backups, {gauge('backup_failures_total'):.0f} failures, age {gauge('backup_age_seconds'):.0f} s; "
    f"the newest restores with exit {restored.returncode}: {restored.stderr[-120:]}",
)
