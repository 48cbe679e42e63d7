"""The manual's rolling restart should stop at a node whose flushes fail (operations.md, P70).

A follower's `tables` is immutable, and `cluster status` names it. It is drained and restarted, and the next
node is drained with `--wait`, and stopped. With `control` the first is not restarted. Needs root, a mount
namespace of its own, mkfs.ext4 and chattr.
"""

import base64
import os
import sys

from rig import Cluster, call, lines, need, put, system, verdict, volume, within

disk = volume("disk", "ext4", "2G")
pool = base64.b64encode(os.urandom(1 << 20)).decode()


def load(turn):
    text = lines({"ops": [put(n % 8, f"k{turn}/{n}", pool[n * 100 :][:8000])]} for n in range(125))
    return call("apply", "--addr", cluster.addr, "--timeout", "5s", stdin=text).returncode == 0


def drain(node, *flags):
    return call("cluster", "drain", cluster.addrs[node], "--addr", cluster.addr, *flags)


cluster = Cluster("--memory", "32MiB", dirs=[disk / name for name in "abc"]).form()
leader = cluster.leader()
bad, other = (leader + 1) % 3, (leader + 2) % 3
system("chattr", "+i", cluster.dirs[bad] / "tables")


def is_named():
    return any("fails its flushes" in it for it in cluster.problems())


need(any(load(turn) and within(0.3, is_named) for turn in range(40)), "no flush failed")
if "control" not in sys.argv:
    need(drain(bad).returncode == 0, "the bad node was not drained")
    cluster.stop(bad)
    cluster.start(bad)
second = drain(other, "--wait", "10s")
if second.returncode:
    verdict(True, f"the drain was refused: {second.stderr}")
was_named = is_named()
cluster.stop(other)
for turn in range(40):
    if not load(100 + turn):
        done = call("put", "--addr", cluster.addr, "--timeout", "15s", "--shard", 0, "k", "v")
        verdict(
            done.returncode == 0,
            f"the drain exited 0 (named: {was_named}). {turn} MB later a put exits {done.returncode}",
        )
verdict(True, "commits went on")
