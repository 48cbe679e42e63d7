"""`compact --purge` should not exit 0 while a copy that was rebuilt during the purge has the
deleted value.

Two nodes have slow disks, which stands in for a purge that takes long. The third ends its part
first, loses its disk, and is filled again by a peer that has not ended. The control restarts it on
its own disk.
"""

import base64
import os
import shutil
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path

from rig import Cluster, lines, need, parse, put, run, spawn, verdict, within

control = sys.argv[1:] == ["control"]
shards, secret = range(1024), os.urandom(48)
cluster = Cluster(shards=len(shards))
cluster.stop(0, 1)
cluster.start(0, 1, flags=["--fsync-delay", "250ms"])
cluster.form()
run(
    "apply",
    "--addr",
    cluster.addr,
    stdin=lines(
        [
            {
                "ops": [
                    {
                        "op": "put",
                        "shard": shard,
                        "key": "secret",
                        "value_base64": base64.b64encode(secret).decode(),
                    }
                    for shard in shards
                ]
            },
            {"ops": [{"op": "delete", "shard": shard, "key": "secret"} for shard in shards]},
            {"ops": [put(shard, "k", "v") for shard in shards]},
        ]
    ),
)


def has_secret(file: Path) -> bool:
    with suppress(OSError):
        return secret in file.read_bytes()
    return False


def held(node: int) -> int:
    return sum(map(has_secret, cluster.dirs[node].rglob("*")))


purge = spawn("compact", "--addr", cluster.addr, "--purge", stdout=subprocess.PIPE)
need(within(40, lambda: not held(2), 0.2), "the third copy was not purged")
time.sleep(1.5)
cluster.kill(2)
if not control:
    shutil.rmtree(cluster.dirs[2])
cluster.start(2)
need(within(40, cluster.healthy), "the third copy did not come back")
need(purge.poll() is None, "the purge ended before the copy was back")
named = [copy["held_by"] for copy in parse(purge.communicate(timeout=80)[0].decode())]
if purge.returncode:
    verdict(not control, f"the purge failed: {named}")
files = [held(node) for node in range(3)]
verdict(
    not any(files),
    f"the purge exited 0 with held_by {named}; files of each copy that have the value: {files}",
)
