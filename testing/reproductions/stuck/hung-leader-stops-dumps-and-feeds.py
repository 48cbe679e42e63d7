"""A dump and a feed should go on when the leader's reads hang and its two peers are well.

The leader's process lives, but no read of a table returns. The argument `watch` hangs the commit
log's reads instead, and asks for the feed. `control` traces the leader and hangs nothing. Needs
strace.
"""

import subprocess
import sys
import time

import rig
from rig import Cluster, call, cleanup, fill, kill, need, run, verdict, within

rig.CALL_S = 30

folder, ask = (
    ("commits", ("watch", "--from", 0, "--no-follow"))
    if "watch" in sys.argv
    else ("tables", ("dump",))
)
cluster = Cluster("--memory", "16MiB").form()
fill(cluster.addr, list(range(400)), 8)
run("compact", "--addr", cluster.addr)
time.sleep(5)
need(within(10, cluster.healthy), "not healthy")
node = cluster.leader()
hang = [
    "-e",
    "inject=preadv2:error=EAGAIN",
    "-e",
    "inject=read,pread64,preadv:delay_enter=120s",
] * ("control" not in sys.argv)
paths = [arg for file in (cluster.dirs[node] / folder).iterdir() for arg in ("-P", str(file))]
tracer = subprocess.Popen(
    [
        "strace",
        "-f",
        "-qq",
        "-o",
        "/dev/null",
        "-e",
        "trace=read,pread64,preadv,preadv2",
        *hang,
        *paths,
        "-p",
        str(cluster.children[node].pid),
    ]
)
cleanup.callback(kill, tracer)
time.sleep(2)
need(paths and tracer.poll() is None and cluster.leader() == node, "the leader could not be traced")
done = call(*ask, "--addr", cluster.addr, "--timeout", "20s")
verdict(
    done.returncode == 0,
    f"{ask[0]} gives {done.stderr.strip() or 'its lines'}; the leader {'stays' if cluster.leader() == node else 'changed'}; "
    f"cluster status --check {'passes' if cluster.healthy() else 'fails'}",
)
