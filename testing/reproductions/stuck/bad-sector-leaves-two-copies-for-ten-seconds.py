"""One bad sector, and the loss of another machine some seconds later, should need no operator.

A table of the leader stays unreadable, and a read meets it. 3 s after that node has closed its
store for the repair, another node is killed for good. With `control` the kill comes once the
partition is healthy again. Needs strace.
"""

import subprocess
import sys
import time

from rig import TMP, Cluster, call, cleanup, fill, kill, need, run, verdict, within

log = TMP / "log"
sink = log.open("ab")
cluster = Cluster(stderr=sink.fileno()).form()
fill(cluster.addr, list(range(8)), 8)
run("compact", "--addr", cluster.addr)
bad = cluster.leader()
tables = [arg for file in (cluster.dirs[bad] / "tables").iterdir() for arg in ("-P", file)][:2]
faults = ["-e", "trace=pread64,preadv2", "-e", "inject=pread64,preadv2:error=EIO"]
argv = ["strace", "-fqq", "-o/dev/null", *faults, *tables, f"-p{cluster.children[bad].pid}"]
cleanup.callback(kill, subprocess.Popen(argv))
time.sleep(0.5)
call("dump", "--addr", cluster.addrs[bad])
# The error must last for 10 s, and an idle partition with a new leader then waits 5 s more.
need(within(30, lambda: "closed for now" in log.read_text()), "no repair began")
time.sleep(3)
if "control" in sys.argv:
    need(within(30, cluster.healthy, 0.5), "the partition did not heal")
leader = cluster.leader()
[third] = set(range(3)) - {bad, leader}
cluster.kill(third)
live = f"{cluster.addrs[leader]},{cluster.addrs[bad]}"
done = call("put", "--addr", live, "--timeout", "30s", "--shard", 0, "k", "v")
figure = f"no commit in 30 s: {cluster.problems()}" if done.returncode else "commits go on"
verdict(done.returncode == 0, figure)
