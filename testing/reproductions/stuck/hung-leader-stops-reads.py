"""Reads should go on when the leader's disk hangs and its two peers are well, also while nobody
commits.

The leader's process lives, but no read of a table returns, and none is in the page cache. Needs
strace.
"""

import subprocess
import time

from rig import Cluster, call, cleanup, fill, forbid_io_uring, kill, need, run, verdict, within

forbid_io_uring()
cluster = Cluster("--memory", "16MiB").form()
fill(cluster.addr, list(range(400)), 8)
run("compact", "--addr", cluster.addr)
time.sleep(5)
need(within(30, cluster.healthy), "not healthy")
node = cluster.leader()
tables = sorted((cluster.dirs[node] / "tables").iterdir())
tracer = subprocess.Popen(
    [
        "strace",
        "-f",
        "-qq",
        "-o",
        "/dev/null",
        "-e",
        "trace=read,pread64,preadv,preadv2",
        "-e",
        "inject=preadv2:error=EAGAIN",
        "-e",
        "inject=read,pread64,preadv:delay_enter=120s",
        *(arg for table in tables for arg in ("-P", str(table))),
        "-p",
        str(cluster.children[node].pid),
    ]
)
cleanup.callback(kill, tracer)
time.sleep(2)
need(
    tables and tracer.poll() is None and cluster.leader() == node, "the leader could not be traced"
)
get = call("get", "--addr", cluster.addr, "--timeout", "30s", "--shard", 1, "k0000009")
need(get.returncode or cluster.leader() != node, "the read did not hang")
verdict(
    get.returncode == 0,
    f"a read with the default timeout gives {get.stderr.strip() or 'its value'}; "
    f"cluster status --check {'passes' if cluster.healthy() else 'fails'}",
)
