"""After an interruption of `cluster restore`, "run the same command" (restore.md, P85).

The node that restored the backup loses its disk just as its two peers have installed their copies.
With `control` it does so once the command has ended. The moment is short, so the script tries
several times.
"""

import base64
import os
import shutil
import sys
import time

from rig import TMP, Cluster, call, kill, lines, need, parse, put, run, spawn, verdict, within

to, log = TMP / "to", TMP / "log"
to.mkdir()
cluster = Cluster("--backup-to", to, "--backup-every", "1s", stderr=log.open("ab")).form()
values = (base64.b64encode(os.urandom(12000)).decode() for _ in range(400))
run(
    "apply",
    "--addr",
    cluster.addr,
    stdin=lines({"ops": [put(n % 8, f"k{n}", it)]} for n, it in enumerate(values)),
)
restore = (
    "cluster",
    "restore",
    TMP / "topology.toml",
    "--from",
    to,
    "--take-over",
    "--timeout",
    "5s",
)
need(
    within(
        30, lambda: [it["seq"] for it in parse(call(*restore, "--dry-run").stdout)] == [400], 0.3
    ),
    "no backup",
)
cluster.stop(0, 1, 2)
shutil.copytree(to, TMP / "saved")
for attempt in range(2 if "control" in sys.argv else 12):
    for n in cluster.nodes:
        cluster.kill(n)
        shutil.rmtree(cluster.dirs[n], ignore_errors=True)
    shutil.rmtree(to)
    shutil.copytree(TMP / "saved", to)
    log.write_bytes(b"")
    cluster.start(0, 1, 2)
    first = spawn(*restore)
    need(within(30, lambda: b"installed seq" in log.read_bytes(), 0.0005), "no copy was made")
    if "control" in sys.argv:
        first.wait(60)
    cluster.kill(0)
    kill(first)
    shutil.rmtree(cluster.dirs[0])
    cluster.start(0)
    time.sleep(1)
    if call(*restore).returncode != 0:
        time.sleep(5)
        again = call(*restore)
        if again.returncode != 0 and not cluster.healthy():
            verdict(False, f"try {attempt + 1}: two reruns fail: {again.stderr}")
verdict(True, "every rerun ended, or left a healthy cluster")
