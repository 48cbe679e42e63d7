"""Beside a tenant that floods their partition, polite ones should keep a p99 of 30 ms.

The flood has commits of 90,000 keys, and the others send 500 small ones a second. With `control`
there is no flood. `cargo bench -p shardroot --bench neighbours` has other floods.
"""

import sys
import threading

from pools import Pool

from rig import need, run, verdict_now, within
from shardroot import Client, Commit

pool = Pool("--fsync-delay=1ms", partitions=1, replicas=3).form()
saved = []


def flood() -> None:
    group, commit = Client(pool.at[1], timeout=120).group("flood"), Commit()
    for key in range(90_000):
        commit = commit.put("all", f"{key:08}", "sixteen bytes ...")
    while True:
        saved.append(group.commit(commit))


if "control" not in sys.argv:
    for _ in range(2):
        threading.Thread(target=flood, daemon=True).start()
    need(within(120, lambda: saved), "the flood did not start")
load = "--groups 100 --rate 500 --reads 0 --warmup 2s --duration 5s"
total = run("bench", *pool.at, *load.split())[-1]
median, p99 = total["p50_ms"], total["p99_ms"]
verdict_now(p99 < 30, f"their median was {median} ms, and their p99 {p99}")
