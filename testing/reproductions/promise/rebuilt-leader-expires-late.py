"""A key should go within a few seconds of its age, also when a node that was rebuilt meanwhile has
come to lead.

A rule of 30 s, and one key. After 20 idle seconds a follower gets an empty disk, is rebuilt at
once, and then leads. No machine was down. The node replays the key's commit, and counts its age
from then. With `control` the follower only restarts.
"""

import shutil
import signal
import sys
import time

from rig import Cluster, need, run, verdict, within

AGE_S, REBUILT_S, SLACK_S = 30, 20, 8
cluster = Cluster().form()
old = cluster.leader()
rebuilt, third = (old + 1) % 3, (old + 2) % 3
run("retention", "set", "--addr", cluster.addr, "--keys", "m/", "--after", f"{AGE_S}s")
run("put", "--addr", cluster.addr, "--shard", 1, "m/1", "v")
written = time.monotonic()
time.sleep(written + REBUILT_S - time.monotonic())

cluster.stop(rebuilt)
if sys.argv[1:] != ["control"]:
    shutil.rmtree(cluster.dirs[rebuilt])
cluster.start(rebuilt)
need(within(5, cluster.healthy), "the follower did not catch up")
need(cluster.leader() == old, "the leader changed")

# With the third node paused for a moment, the leader hands over to the rebuilt one.
cluster.children[third].send_signal(signal.SIGSTOP)
time.sleep(0.8)
cluster.stop(old)
cluster.children[third].send_signal(signal.SIGCONT)
cluster.start(old)
need(within(5, cluster.healthy) and cluster.leader() == rebuilt, "the rebuilt node does not lead")


def is_gone():
    return run("get", "--addr", cluster.addr, "--shard", 1, "m/1")[0]["value"] is None


within(2 * AGE_S, is_gone, 0.5)
age = time.monotonic() - written
verdict(age < AGE_S + SLACK_S, f"under a rule of {AGE_S} s, the key went at the age of {age:.0f} s")
