"""A store opens again as soon as its killed writer has gone.

The node is killed while it starts its helper process, whose `exec` strace holds up for a second.
With `control` it is killed once the helper runs.
"""

import os
import signal
import sys
import time
from pathlib import Path

from rig import TMP, call, need, serve, spawn, verdict, within


def children(pid: object) -> list[str]:
    lists = Path(f"/proc/{pid}/task").glob("*/children")
    try:
        return [child for it in lists for child in it.read_text().split()]
    except OSError:
        return []


store = TMP / "store"
strace = "strace -f --seccomp-bpf -o /dev/null -e trace=execve -e inject=execve:delay_enter=1s"
tracer, addr = serve(store, "--shards", 16, wrap=strace.split())
[node] = children(tracer.pid)
spawn("bench", "--addr", addr, "--rate", 5000, "--duration", "60s")
need(within(50, lambda: children(node), 0.01), "no helper started")
time.sleep(2 * ("control" in sys.argv))
os.kill(int(node), signal.SIGKILL)
need(within(10, lambda: not Path(f"/proc/{node}").exists(), 0.01), "the node did not end")
done = call("put", "--dir", store, "--shard", 0, "k", "v")
verdict(done.returncode == 0, f"the next open: {done.stderr.strip() or 'works'}")
