"""Q274: a node stays within `--memory` plus 128 MiB, also while callers read within the limits.

Sixteen values of 8 MiB are saved, and the node is restarted, so that the peak is that of the reads.
Eight Python clients then each read seven of them in one request, which is 56 of the 64 MiB allowed.
They may be refused as overloaded. With `control` they ask for one value in each request.
"""

import contextlib
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from rig import TMP, need, peak_mib, serve, stop, verdict
from shardroot import Client, Commit, Get, Unavailable

BUDGET, CLIENTS, EACH = 64, 8, 1 if "control" in sys.argv else 7
flags = "--memory", f"{BUDGET}MiB"
node, addr = serve(TMP / "store", "--shards", 8, *flags)
with Client(addr) as client:
    for n in range(16):
        client.commit(Commit().put(n % 8, f"photo/{n}", os.urandom(8 << 20)))
stop(node)
node, addr = serve(TMP / "store", *flags)
gets = [Get(n % 8, f"photo/{n}") for n in range(16)]
before, end = peak_mib(node), time.monotonic() + 15


def read(n: int) -> int:
    answered = 0
    with Client(addr, timeout=20) as client:
        while time.monotonic() < end:
            with contextlib.suppress(Unavailable):
                answered += all(client.read(gets[n:][:EACH]).results)
    return answered


with ThreadPoolExecutor(CLIENTS) as pool:
    answered = sum(pool.map(read, range(CLIENTS)))
peak = peak_mib(node)
need(answered or peak > BUDGET + 128, "no read was answered")
verdict(
    peak <= BUDGET + 128,
    f"{answered} reads of {EACH} values took the node from {before} to {peak} MiB; "
    f"the bound is {BUDGET + 128}",
)
