"""With one node's disk dead for over 5 s, a restart of a second should heal by itself.

On a quiet partition a follower's ext4 shuts down, as it does after a fatal error. 20 s later
`cluster status --check` should fail, and the leader is restarted with SIGTERM.

With `follower` the other follower is restarted, and a put comes while it is down. With `abort` ext4
only stops writing, and with `detached` its device goes. With `unseen` the device only fails writes, so
the check cannot know. With `control` one put comes just after the fault. Needs root and mkfs.ext4.
"""

import os
import sys
import time

from rig import TMP, Cluster, call, cleanup, need, system, verdict, volume, within

from harness.disks import shut_down

BAD = 2
image = TMP / "image"
disk = volume("disk", "ext4", "400M", "-E", "lazy_itable_init=0", image=image)
cluster = Cluster(dirs=[TMP / "a", TMP / "b", disk / "c"]).form()


def is_healthy() -> bool:
    return call("cluster", "status", "--addr", cluster.addr, "--check").returncode == 0


def saves() -> bool:
    request = "put", "--addr", cluster.addr, "--timeout", "1s", "--shard", 0, "k", "v"
    return call(*request).returncode == 0


while cluster.leader() == BAD:
    cluster.stop(BAD)
    cluster.start(BAD)
    need(within(30, is_healthy), "the partition is not healthy")
need(saves(), "the first put failed")
time.sleep(5)
node = 1 - cluster.leader() if "follower" in sys.argv else cluster.leader()
system("sync", "-f", disk)
if "abort" in sys.argv:
    system("mount", "-o", "remount,abort", disk)
elif "detached" in sys.argv:
    os.truncate(image, 0)
    system("sh", "-c", 'losetup -c "$(findmnt -no SOURCE "$0")"', disk)
elif "unseen" in sys.argv:
    system("chattr", "+i", image)
    cleanup.callback(system, "chattr", "-i", image)
else:
    shut_down(disk)
if "control" in sys.argv:
    need(saves(), "the put failed")
time.sleep(20)
passed = is_healthy()
cluster.stop(node)
if "follower" in sys.argv:
    saves()
cluster.start(node)
began = time.monotonic()
saved = within(60, saves)
waited = time.monotonic() - began
verdict(
    saved and waited < 15 and (not passed or "unseen" in sys.argv),
    f"the check passed: {passed}. {waited:.0f} s after the restart a put is saved: {saved}",
)
