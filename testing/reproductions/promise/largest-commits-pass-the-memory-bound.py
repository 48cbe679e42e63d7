"""Three copies on a small budget take commits of 32 MB from four callers, beside two feeds.
Each must stay within `--memory` plus 128 MiB. With `control` the values have 500 kB.
"""

import base64
import os
import sys
from concurrent.futures import ThreadPoolExecutor

from rig import Cluster, lines, peak_mib, put, run, spawn, verdict

MEMORY_MIB = 16
cluster = Cluster("--memory", f"{MEMORY_MIB}MiB", "--history", "200MiB").form()
for _ in range(2):
    spawn("watch", "--addr", cluster.addr, "--from", 0)
value = base64.b64encode(os.urandom(375_000 if "control" in sys.argv else 6_000_000)).decode()


def save(n: int) -> None:
    commit = {"ops": [put(shard, f"k{n % 4}", value) for shard in range(4)]}
    run("apply", "--addr", cluster.addr, stdin=lines([commit]))


with ThreadPoolExecutor(4) as callers:
    list(callers.map(save, range(20)))
peaks = [peak_mib(it) for it in cluster.children.values()]
verdict(max(peaks) <= MEMORY_MIB + 128, f"the nodes peaked at {peaks} MiB")
