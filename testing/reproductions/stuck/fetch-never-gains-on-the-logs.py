"""An emptied replica should be rebuilt under any load: `--fetch-rate` is what it *gains* on its
peer by, and not all that it may take.

The partition takes about 4 MB a second, and the fetch rate is 2 MiB. Only the source's new tables
come on top of that rate. Its unflushed logs do not, so no round is shorter than those logs take,
and history is gone again by each round's end. With `control` the fetch rate is above the load.
"""

import base64
import os
import random
import re
import shutil
import subprocess
import sys
import threading
import time
from contextlib import suppress

from rig import TMP, Cluster, lines, need, put, spawn, verdict, within

rate = "32MiB" if sys.argv[1:] == ["control"] else "2MiB"
log = (TMP / "nodes.log").open("wb")
cluster = Cluster(
    "--memory", "64MiB", "--history", "8MiB", "--fetch-rate", rate, shards=64, stderr=log.fileno()
).form()
load = spawn("apply", "--addr", cluster.addr, stdin=subprocess.PIPE)
pool = base64.b64encode(os.urandom(3 << 20)).decode()


def overwrite() -> None:
    """4 MB a second, over 4 MB of live data."""
    began = time.monotonic()
    with suppress(OSError):
        for tick in range(1200):
            picks = [
                (random.randrange(1000), random.randrange(len(pool) - 4000)) for _ in range(100)
            ]
            load.stdin.write(
                lines(
                    {"ops": [put(key % 64, f"k{key}", pool[at : at + 4000])]} for key, at in picks
                ).encode()
            )
            load.stdin.flush()
            time.sleep(max(0, began + tick / 10 - time.monotonic()))


threading.Thread(target=overwrite, daemon=True).start()
time.sleep(10)
lost = (cluster.leader() + 1) % 3
cluster.kill(lost)
shutil.rmtree(cluster.dirs[lost])
cluster.start(lost)
time.sleep(1)
healed = within(95, cluster.healthy, 1)
need(load.poll() is None, "the load ended")
rounds = re.findall(r"installed seq \d+ from \S+ in (\S+)", (TMP / "nodes.log").read_text())
need(healed or len(rounds) >= 2, f"too few images to tell: {rounds}")
verdict(healed, f"4 MB of live data, rebuilt: {healed}; images installed, each in: {rounds}")
