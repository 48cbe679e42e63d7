"""A feed should follow a failover. Here the leader's disk hangs, so it hands over, as
replication.md says. The same client then commits and reads at the new leader. The feeds should give
those commits too, or fail. They should not go on saying "idle".

All settings are the defaults. It needs root, xfsprogs and the Python client: the leader's own file
system is frozen. With `control` the leader is killed and not frozen.
"""

import sys

from isolation import isolate

isolate()
import json
import subprocess
import threading
import time
from contextlib import suppress

import shardroot
from rig import Cluster, cleanup, need, spawn, system, verdict, volume, within

WAIT_S, disks = 40, []
for n in range(3):
    disks.append(volume(f"disk{n}", "xfs", "1G"))
cluster = Cluster(dirs=[disk / "store" for disk in disks]).form()
client = shardroot.Client(cluster.addr)
cursor = client.info().cursor
seen: dict[str, list[int]] = {"Python": [], "Rust": []}
failed: set[str] = set()
idle_batches: list[float] = []


def python_feed() -> None:
    with suppress(shardroot.Error):
        for batch in client.watch(cursor):
            seen["Python"] += [change.seq for change in batch.changes]
            idle_batches.extend([] if batch.changes else [time.monotonic()])
    failed.add("Python")


def rust_feed() -> None:
    for line in spawn(
        "watch", "--addr", cluster.addr, "--from", cursor, stdout=subprocess.PIPE
    ).stdout:
        seen["Rust"].append(json.loads(line)["seq"])
    failed.add("Rust")


for feed in python_feed, rust_feed:
    threading.Thread(target=feed, daemon=True).start()
first = client.commit(shardroot.Commit().append(1, "m/", "before")).seq
need(within(10, lambda: all(first in seqs for seqs in seen.values())), "the feeds did not start")

old = cluster.addrs.index(client.info().leader)
if sys.argv[1:] == ["control"]:
    cluster.kill(old)
else:
    cleanup.callback(subprocess.run, ["fsfreeze", "--unfreeze", disks[old]], capture_output=True)
    system("fsfreeze", "--freeze", disks[old])
last = [client.commit(shardroot.Commit().append(1, "m/", "after")).seq for _ in range(10)][-1]
need(within(10, lambda: client.info().leader != cluster.addrs[old]), "the leader did not change")
need(
    len(client.scan(shardroot.Scan.prefix(1, "m/")).entries) == 11, "the commits were not read back"
)
began = time.monotonic()
holds = within(WAIT_S, lambda: all(last in seqs or name in failed for name, seqs in seen.items()))
verdict(
    holds,
    f"the client saved and read seq {last} at the new leader; {time.monotonic() - began:.0f} s later the feeds stood at "
    f"{ {name: seqs[-1] for name, seqs in seen.items()} }, with {len(failed)} errors, "
    f"and Python's had given {sum(at > began for at in idle_batches)} empty batches",
)
