"""Beside slow disks, `replace` ends once the load pauses (361, 443; P70), and a partition with
nothing to do writes nothing (P52).

No client writes. A follower is replaced while it runs. Once the new node has caught up, its syncs
take 4.2 s, and those of the other follower 3.5 s. With `control` the new node's take 2 s. Needs
strace.
"""

import subprocess
import sys
import time

from rig import TMP, Cluster, cleanup, kill, need, run, spawn, verdict

log = TMP / "log"
cluster = Cluster(spares=1, stderr=(sink := log.open("ab")).fileno()).form()
run("put", "--addr", cluster.addr, "--shard", 0, "k", "v")
leader = cluster.leader()
slow, old = (n for n in range(3) if n != leader)


def entries():
    return log.read_text().count("changing members")


def slow_down(node: int, ms: int) -> None:
    delay = ["-e", "trace=fdatasync", "-e", f"inject=fdatasync:delay_enter={ms}ms"]
    cleanup.callback(
        kill,
        subprocess.Popen(
            ["strace", "-fqq", "-o/dev/null", *delay, f"-p{cluster.children[node].pid}"]
        ),
    )


start = entries()
slow_down(slow, 3500)
time.sleep(1)
nodes = cluster.addrs[old], cluster.addrs[3]
replace = spawn("cluster", "replace", *nodes, "--addr", cluster.addr, "--timeout", "45s")
while entries() == start and replace.poll() is None:
    time.sleep(0.005)
time.sleep(2)
need(entries() - start <= 2, "the old node was demoted before the disks were slow")
slow_down(3, 2000 if "control" in sys.argv else 4200)
verdict(
    replace.wait() == 0,
    f"replace exits {replace.returncode} after {entries() - start} membership entries: {cluster.problems()}",
)
