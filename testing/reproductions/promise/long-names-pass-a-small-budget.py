"""Resident memory stays within `--memory` plus 128 MiB (P58), also with the largest table of receipts.

Two names send 190,000 commits each under `id`, and 130,000 names of 128 bytes send one. Then
other commits push those out. The store has one key.
With `control` the same commits have no `id`.
"""

import sys
import time

from rig import TMP, lines, peak_mib, put, run, serve, verdict

node, addr = serve(TMP / "store", "--shards", 8, "--memory", "16MiB")
ids = [(name, n) for name in "ab" for n in range(1, 190_000)]
ids += [(f"{n:0128}", 1) for n in range(130_000)]
ids += [(name, n) for name in "cd" for n in range(1, 260_000)]
ids += [(f"{n:0128}", 2) for n in range(200_000)]
named = ({} if "control" in sys.argv else {"id": {"client": name, "n": n}} for name, n in ids)
run("apply", "--addr", addr, stdin=lines(it | {"ops": [put(2, "k", "v")]} for it in named))
time.sleep(5)
verdict(
    peak_mib(node) <= 144,
    f"a node of one key, on --memory 16MiB, took {peak_mib(node)} MiB of the 144 that it may",
)
