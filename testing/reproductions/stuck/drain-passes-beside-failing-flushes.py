"""`drain` should refuse unless the other two nodes can carry the commits (operations.md, P70).

One follower's `tables` is immutable during 20 MB of puts, which call for no flush yet. With `tried`
they are 24 MB, which do. The other follower is drained and stopped, and up to 32 MB more are put.
With `control` the folder is sound. Needs root, a mount namespace of its own, mkfs.ext4 and chattr.
"""

import base64
import os
import sys
import time

from rig import Cluster, call, lines, need, parse, put, system, verdict, volume

disk = volume("disk", "ext4", "2G")
pool = base64.b64encode(os.urandom(1 << 20)).decode()


def load(addr, turn, count=500):
    text = lines(
        {"ops": [put(n % 8, f"k{turn}/{n}", pool[n * 100 :][:8000])]} for n in range(count)
    )
    return parse(
        call("apply", "--addr", addr, "--in-flight", 64, "--timeout", "10s", stdin=text).stdout
    )


cluster = Cluster("--memory", "32MiB", dirs=[disk / name for name in "abc"]).form()
leader = cluster.leader()
bad, drained = (leader + 1) % 3, (leader + 2) % 3
if "control" not in sys.argv:
    system("chattr", "+i", cluster.dirs[bad] / "tables")
for turn in range(6 if "tried" in sys.argv else 5):
    load(cluster.addr, turn)
time.sleep(5)
need(cluster.leader() == leader, "the leader changed")
before = cluster.problems()
drain = call("cluster", "drain", cluster.addrs[drained], "--addr", cluster.addr)
if drain.returncode != 0:
    verdict(True, f"the drain was refused: {drain.stderr}")
cluster.stop(drained)
for turn in range(64):
    if not any("seq" in answer for answer in load(cluster.addr, 10 + turn, 64)):
        done = call("put", "--addr", cluster.addr, "--timeout", "20s", "--shard", 0, "k", "v")
        verdict(
            done.returncode == 0,
            f"the drain exited 0 (problems: {before}). After {turn // 2} MB, a put exits {done.returncode} in 20 s",
        )
verdict(True, "commits went on")
