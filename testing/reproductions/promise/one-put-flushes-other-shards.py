"""A commit that changes k shards touches only those shards' files, and only shards that changed do
disk work (P9, P10).

A store is at rest. Each shard is read once, which writes nothing. Then one commit changes shard 0.
No other shard's files may change. With `control` nothing is read.
"""

import os
import sys
import time

from rig import TMP, lines, need, put, run, serve, verdict, within

store = TMP / "store"
node, addr = serve(store, "--shards", 256, "--memory", "32MiB")
run(
    "apply",
    "--addr",
    addr,
    stdin=lines(
        {"ops": [put(n % 256, f"{n * 7919 % 100003}-{k}", "v" * 500) for k in range(20)]}
        for n in range(8000)
    ),
)
time.sleep(4)


def files():
    return {name for d in ("logs", "tables") for name in os.listdir(store / d)}


def rest():
    before = files()
    time.sleep(5)
    return before == files()


need(within(60, rest), "the store did not come to rest")
before = files()
if "control" not in sys.argv:
    run(
        "apply",
        "--addr",
        addr,
        stdin=lines({"scan": {"shard": s, "prefix": ""}} for s in range(256)),
    )
time.sleep(3)
need(files() == before, "the reads alone wrote")
run("put", "--addr", addr, "--shard", 0, "k", "v")
time.sleep(5)
after = files()
others = {name[:5] for name in before ^ after} - {"00000"}
verdict(not others, f"one put to shard 0 changed the files of {len(others)} other shards")
