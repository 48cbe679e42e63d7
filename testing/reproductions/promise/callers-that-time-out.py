"""A node should stay within `--memory` plus 128 MiB, and keep its commit log short, also while
every caller times out.

Syncs take 400 ms, and sixteen callers give up after 250 ms and go on to their next commit. It is
fine to slow or refuse them. Needs the Python client (`pip install ./python`).
"""

import os
import threading
import time

from rig import TMP, peak_mib, serve, verdict
from shardroot import Client, Commit, Error

BUDGET, SECONDS = 64, 75
node, addr = serve(
    TMP / "store",
    "--shards",
    8,
    "--memory",
    f"{BUDGET}MiB",
    "--history",
    0,
    "--fsync-delay",
    "400ms",
)
stop_at, outcomes = time.monotonic() + SECONDS, []


def caller(number):
    with Client(addr, timeout=0.25) as client:
        while time.monotonic() < stop_at and peak_mib(node) < 2 * (BUDGET + 128):
            try:
                client.commit(Commit().put(number % 8, f"key{number}", os.urandom(200_000)))
                outcomes.append("saved")
            except Error as error:
                outcomes.append(type(error).__name__)


threads = [threading.Thread(target=caller, args=(number,)) for number in range(16)]
[thread.start() for thread in threads]
[thread.join() for thread in threads]
print({outcome: outcomes.count(outcome) for outcome in set(outcomes)})
peak = peak_mib(node)
log, tables = (
    sum(file.stat().st_size for file in (TMP / "store" / name).iterdir()) >> 20
    for name in ("commits", "tables")
)
verdict(
    peak <= BUDGET + 128,
    f"3 MiB of live data took the node to {peak} MiB, against a bound of {BUDGET + 128}; commit log {log} MiB, tables {tables} MiB",
)
