"""A node that comes back with an empty disk should catch up, whatever keys the store holds within
its limits.

An image names the first and the last key of every table, and travels as one message of at most 256
MiB. Here 34,000 shards each hold one key of 4 KiB, which is 140 MB of data. With `control` the same
bytes are in the values, and the keys are short.
"""

import base64
import os
import shutil
import sys

from rig import TMP, Cluster, lines, need, put, run, verdict, within

SHARDS = 34_000
is_control = sys.argv[1:] == ["control"]
with (TMP / "nodes.log").open("wb") as log:
    cluster = Cluster("--history", "8MiB", shards=SHARDS, stderr=log.fileno()).form()
    long = base64.b64encode(os.urandom(3072)).decode()
    key, value = ("k", long) if is_control else (long, "v")
    run(
        "apply",
        "--addr",
        cluster.addr,
        stdin=lines(
            {"ops": [put(s, key, value) for s in range(at, at + 100)]}
            for at in range(0, SHARDS, 100)
        ),
    )
    run("compact", "--addr", cluster.addr, "--timeout", "100s")
    need(within(30, cluster.healthy), "the partition was not healthy before the fault")

    lost = (cluster.leader() + 1) % 3
    cluster.kill(lost)
    shutil.rmtree(cluster.dirs[lost])
    cluster.start(lost)

    def failures():
        return [
            line for line in (TMP / "nodes.log").read_text().splitlines() if "cannot fetch" in line
        ]

    within(60, lambda: len(failures()) >= 3 or cluster.healthy(), 0.5)
    healed = cluster.healthy()
    need(healed or failures(), f"it neither caught up nor failed: {cluster.problems()}")
    verdict(
        healed,
        f"caught up: {healed}; {len(failures())} fetches failed: {' '.join(failures()[-1:])[70:]}",
    )
