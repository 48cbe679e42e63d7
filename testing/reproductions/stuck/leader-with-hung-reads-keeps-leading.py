"""When reads of the leader's tables hang, the two healthy copies should take over, so that gets and
conditional commits go on.

Needs strace, which holds each read of a table for 100 s. Another caller makes a plain put five
times a second.
"""

import random
import subprocess
import threading
import time
from pathlib import Path

from rig import (
    Cluster,
    call,
    cleanup,
    fill,
    forbid_io_uring,
    kill,
    lines,
    need,
    put,
    run,
    verdict,
    within,
)

KEYS = 3000
forbid_io_uring()
cluster = Cluster("--memory", "64MiB").form()
fill(cluster.addr, list(range(KEYS)), 8)
for addr in cluster.addrs:
    run("compact", "--addr", addr)
cluster.stop(0, 1, 2)  # this empties their caches
cluster.start(0, 1, 2)
need(within(30, cluster.healthy), "the cluster did not come back")
leader = cluster.leader()
tables = [
    word for file in (cluster.dirs[leader] / "tables").iterdir() for word in ("-P", str(file))
]
need(tables, "no tables")
pid = cluster.children[leader].pid
cleanup.callback(
    kill,
    subprocess.Popen(
        [
            "strace",
            "-f",
            "-qq",
            "-o",
            "/dev/null",
            "-p",
            str(pid),
            *tables,
            "-e",
            "trace=pread64,preadv2",
            "-e",
            "inject=preadv2:error=EAGAIN",
            "-e",
            "inject=pread64:delay_enter=100s",
        ]
    ),
)
need(
    within(10, lambda: "TracerPid:\t0\n" not in Path(f"/proc/{pid}/status").read_text()),
    "strace did not attach",
)
time.sleep(1)


def put_steadily() -> None:
    while True:
        call("put", "--addr", cluster.addr, "--timeout", "2s", "--shard", 2, "other", "v")
        time.sleep(0.2)


def works() -> bool:
    key = random.randrange(KEYS)
    edit = {
        "if": [{"shard": key % 8, "key": f"k{key:07}x", "absent": True}],
        "ops": [put(1, "edited", "v")],
    }
    found = call("get", "--addr", cluster.addr, "--timeout", "3s", "--shard", key % 8, f"k{key:07}")
    saved = call("apply", "--addr", cluster.addr, "--timeout", "3s", stdin=lines([edit]))
    return found.returncode == 0 and saved.returncode == 0


threading.Thread(target=put_steadily, daemon=True).start()
time.sleep(1)
resumed = within(45, works)
verdict(
    resumed,
    f"gets and conditional commits {'go on' if resumed else 'time out for 45 s'}; the node "
    f"{'still leads' if cluster.leader() == leader else 'gave way'}; `cluster status --check` {'passes' if cluster.healthy() else 'fails'}",
)
