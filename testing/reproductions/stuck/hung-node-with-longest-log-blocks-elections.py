"""A voter whose disk has hung should not hold up an election (bug 319, replication.md).

The leader's syncs hang, and both followers restart. Meanwhile a client sends the leader one commit,
which reaches nobody. With `control` no commit is sent then. Needs strace.
"""

import subprocess
import sys
import time

from rig import Cluster, call, cleanup, kill, need, run, verdict, within

cluster = Cluster().form()
run("put", "--addr", cluster.addr, "--shard", 1, "k", "v")
time.sleep(3)
leader = cluster.leader()
sound = [n for n in cluster.nodes if n != leader]


def saves(nodes, timeout):
    addr = ",".join(cluster.addrs[n] for n in nodes)
    return call("put", "--addr", addr, "--timeout", timeout, "--shard", 1, "k", "w").returncode == 0


hang = ["-e", "trace=fsync,fdatasync", "-e", "inject=fsync,fdatasync:delay_enter=600s"]
tracer = subprocess.Popen(
    ["strace", "-fqq", "-o/dev/null", *hang, f"-p{cluster.children[leader].pid}"]
)
cleanup.callback(kill, tracer)
time.sleep(1)
need(tracer.poll() is None, "the leader could not be traced")
for n in sound:
    cluster.kill(n)
if "control" not in sys.argv:
    need(not saves([leader], "300ms"), "a commit was saved by one node")
time.sleep(2)
cluster.start(*sound)
began = time.monotonic()
resumed = within(30, lambda: saves(sound, "1s"))
verdict(
    resumed,
    f"commits {'resume after' if resumed else 'stop for'} {time.monotonic() - began:.0f} s; {cluster.problems()[:2]}",
)
