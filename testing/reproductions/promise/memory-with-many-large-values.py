"""A node should stay within --memory plus 128 MiB (limits.md), also with a small budget while
several clients write values of 8 MiB that compress.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from rig import TMP, peak_mib, serve, verdict
from shardroot import Client, Commit

BUDGET, WRITERS, SHARDS = 128, 4, 64
flags = "--shards", SHARDS, "--memory", f"{BUDGET}MiB", "--history", 0, "--fsync-delay", "20ms"
node, addr = serve(TMP / "store", *flags)
end = time.monotonic() + 70


def write(number: int) -> None:
    client = Client(addr, timeout=60)
    while time.monotonic() < end and peak_mib(node) <= BUDGET + 128:
        number += 1
        client.commit(
            Commit().put(number % SHARDS, os.urandom(4).hex(), os.urandom(32) * (1 << 18))
        )


with ThreadPoolExecutor(WRITERS) as pool:
    list(pool.map(write, range(0, SHARDS, SHARDS // WRITERS)))
peak = peak_mib(node)
verdict(peak <= BUDGET + 128, f"a peak of {peak} MiB, where {BUDGET + 128} are promised")
