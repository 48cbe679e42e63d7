"""A follower whose disk hangs should be demoted, so that the other two can restart without it (bug
55).

The follower's syncs hang, and a second later a sector of one of its tables is lost, as on a dying
disk. Commits go on for 20 s, and then the leader restarts. With `control` no sector is lost. Needs
strace.
"""

import subprocess
import sys
import time

from rig import TMP, Cluster, call, cleanup, fill, kill, need, run, verdict, within

log = (TMP / "log").open("ab")
cluster = Cluster("--scrub-period", "1s", stderr=log.fileno()).form()
fill(cluster.addr, list(range(100)), 8)
run("compact", "--addr", cluster.addr)
time.sleep(4)
leader = cluster.leader()
dying = (leader + 1) % 3
sound = ",".join(addr for n, addr in enumerate(cluster.addrs) if n != dying)


def saves():
    return call("put", "--addr", sound, "--timeout", "3s", "--shard", 1, "k", "v").returncode == 0


hang = ["-e", "trace=fsync,fdatasync", "-e", "inject=fsync,fdatasync:delay_enter=600s"]
tracer = subprocess.Popen(
    ["strace", "-fqq", "-o/dev/null", *hang, f"-p{cluster.children[dying].pid}"]
)
cleanup.callback(kill, tracer)
time.sleep(1)
need(tracer.poll() is None, "the follower could not be traced")
if "control" not in sys.argv:
    with max((cluster.dirs[dying] / "tables").iterdir(), key=lambda it: it.stat().st_size).open(
        "r+b"
    ) as table:
        table.seek(5000)
        table.write(b"\0" * 512)
for _ in range(20):
    need(saves(), "commits stopped with one hung disk")
    time.sleep(1)
need(cluster.leader() == leader, "the leader changed")
is_demoted = "changing members" in (TMP / "log").read_text()
before = cluster.problems()
cluster.stop(leader)
cluster.start(leader)
resumed = within(30, saves)
print(before, cluster.problems())
verdict(
    resumed,
    f"20 s after a follower's disk hung it is demoted: {is_demoted}; the leader restarts: commits {'resume' if resumed else 'stop for 30 s'}",
)
