"""Resident memory stays within `--memory` plus 128 MiB (P58), also with a full table of receipts.

Two names send 260,000 commits each under `id`, and 130,000 names send one. The store has one key. A
feed runs, with a dump now and then. With `control` the same commits have no `id`.
"""

import sys
import time

from rig import TMP, lines, peak_mib, put, run, serve, spawn, verdict

node, addr = serve(TMP / "store", "--shards", 8, "--memory", "64MiB")


def send(ids):
    def named(name, n):
        return {} if "control" in sys.argv else {"id": {"client": name, "n": n}}

    run(
        "apply", "--addr", addr, stdin=lines(named(*it) | {"ops": [put(2, "k", "v")]} for it in ids)
    )


for name in "ab":
    send((name, n) for n in range(1, 260_000))
spawn("watch", "--addr", addr)
for round in range(8):
    send((name, 300_000 + round) for name in "ab")
    if round == 4:
        send((f"{n:036}", 1) for n in range(130_000))
    run("dump", "--addr", addr)
    time.sleep(2.2)
verdict(
    peak_mib(node) <= 192,
    f"a node of one key, on --memory 64MiB, took {peak_mib(node)} MiB of the 192 that it may",
)
