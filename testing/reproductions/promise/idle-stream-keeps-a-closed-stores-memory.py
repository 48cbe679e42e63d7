""" "A node stays within `--memory` plus 128 MiB" (Q274).

A client commits once, and then only reads, once a second. The leader, whose cache is full, finds a damaged block. It closes its
store, fetches that shard, and opens it again. Its cache then fills anew. With `control` that client has never committed.
"""

import os
import sys
import threading
import time

os.environ.setdefault("TMPDIR", "/dev/shm")
from pools import Caller

from rig import TMP, Cluster, call, fill, lines, memory_mib, need, put, verdict_now, within

MIB, KEYS, SHARDS = 512, 40000, 64
log = (TMP / "log").open("ab")
cluster = Cluster(
    "--memory", f"{MIB}MiB", "--history=1MiB", shards=SHARDS, stderr=log.fileno()
).form()
fill(cluster.addr, list(range(KEYS)), SHARDS)
need(call("compact", "--addr", cluster.addr).returncode == 0, "no compaction")
leader = cluster.leader()


def read(shards, *flags):
    gets = lines(
        {"get": {"shard": n % SHARDS, "key": f"k{n:07}"}}
        for n in range(KEYS)
        if n % SHARDS in shards
    )
    for _ in range(2):
        call(
            "apply",
            "--addr",
            cluster.addr,
            *flags,
            stdin=gets,
            wrap=("sh", "-c", '"$@" >/dev/null', "-"),
        )


read(range(1, SHARDS))
pid, client = cluster.children[leader].pid, Caller("--addr", cluster.addr)
if "control" not in sys.argv:
    need("seq" in client.ask({"ops": [put(1, "k", "v")]}), "no commit")


def keep_reading():
    while True:
        client.ask({"get": {"shard": 1, "key": "k"}})
        time.sleep(1)


threading.Thread(target=keep_reading, daemon=True).start()
time.sleep(7)
before = memory_mib(pid, "VmRSS")
need(cluster.leader() == leader, "the leader changed before its fault")
for table in (cluster.dirs[leader] / "tables").glob("00000-*"):
    with table.open("r+b") as file:
        file.seek(table.stat().st_size // 2)
        file.write(b"damage")
read([0])
need(within(30, lambda: "closed for now" in (TMP / "log").read_text()), "the damage was not found")
need(within(60, cluster.healthy), "it was not repaired")
# It gets the reads, as the only follower.
kept = leader, cluster.leader()
cluster.stop(next(it for it in range(3) if it not in kept))
for _ in range(2):
    read(range(SHARDS), "--follower-reads")
after = memory_mib(pid, "VmRSS")
gone = sum("(deleted)" in os.path.realpath(it) for it in os.scandir(f"/proc/{pid}/fd"))
verdict_now(
    after <= MIB + 128,
    f"it had {before} MiB before the repair, and has {after} of {MIB} + 128, and {gone} deleted files open",
)
