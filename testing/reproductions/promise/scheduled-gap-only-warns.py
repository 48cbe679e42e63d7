"""A scheduled backup that finds the history since the last one gone should show in a metric, as
`backup` shows it in its exit status.

The roots in that gap can never be restored, though --backup-keep says that any root so recent can.
Keeping history until it is backed up counts as a fix too.
"""

import time
import urllib.request

from rig import TMP, call, fill, free_addrs, need, parse, run, serve, verdict, within

place, (metrics,) = TMP / "place", free_addrs(1)
place.mkdir()
node, addr = serve(
    TMP / "store",
    "--shards",
    8,
    "--history",
    "4MiB",
    "--backup-to",
    place,
    "--backup-every",
    "20s",
    "--metrics",
    metrics,
)


def listed():
    return [
        line
        for line in parse(call("backup", "list", "--from", place / "partition-0").stdout)
        if line["state"] == "complete"
    ]


run("put", "--addr", addr, "--shard", 1, "k", "v")
need(within(50, listed, 0.5), "no first backup was made")
inside = run("put", "--addr", addr, "--shard", 1, "inside", "v")[0]["seq"]
fill(addr, list(range(2000)), 8)
last = run("put", "--addr", addr, "--shard", 1, "last", "v")[0]["seq"]
need(within(60, lambda: listed()[-1]["seq"] >= last, 0.5), "no later backup was made")
time.sleep(2)
restored = call(
    "restore", "--from", place / "partition-0", "--seq", inside, "--dir", TMP / "restored"
)
text = (
    urllib.request.build_opener(urllib.request.ProxyHandler({}))
    .open(f"http://{metrics}/metrics")
    .read()
    .decode()
)
counters = {
    line.split("{")[0]: float(line.split()[-1])
    for line in text.split("\n")
    if line.startswith("shardroot_backup_") and "_total" in line
}
verdict(
    restored.returncode == 0 or any(counters.values()),
    f"the restore of seq {inside} exits with {restored.returncode}, and the counters are {counters}",
)
