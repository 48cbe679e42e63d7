"""A crashed node must never open at an earlier root than it returned (P1, P73).

The only survivor of a forced recovery saves 20 commits and is killed. Its commit log then reads as
it did before them. It must serve them, or nothing. With `control` the log is left alone.
"""

import sys
import time

from pools import Caller

from rig import Cluster, call, need, put, run, settle_doubts, verdict, within

cluster = Cluster("--memory", "32MiB").form()
settle_doubts(cluster.addr)
at = "--addr", cluster.addrs[0]
cluster.kill(1)
cluster.kill(2)
force = "cluster", "force-recover", "--partition", 0, "--accept-data-loss", *at
need(within(30, lambda: call(*force).returncode == 0, 0.5), "no recovery")
run("put", *at, "--shard", 1, "first", "v")
time.sleep(5)
before = {log: log.read_bytes() for log in (cluster.dirs[0] / "commits").iterdir()}
caller = Caller(*at)
receipts = [caller.ask({"ops": [put(1, f"message-{n}", "saved")]}) for n in range(20)]
cluster.kill(0)
need(all("root" in it for it in receipts), "a commit failed")
if "control" not in sys.argv:
    for log, old in before.items():
        log.write_bytes(old.ljust(log.stat().st_size, b"\0"))

cluster.start(0)
got = call("get", *at, "--shard", 1, "message-19", "--timeout", "15s")
says_why = any("was saved" in it for it in cluster.problems())
is_refused = got.returncode and says_why and "control" not in sys.argv
need(is_refused or not got.returncode, got.stderr)
verdict(
    is_refused or "saved" in got.stdout, f"its last key reads: {got.stdout or cluster.problems()}"
)
