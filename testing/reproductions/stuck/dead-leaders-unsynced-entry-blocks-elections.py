"""Entries that a dead disk has not synced do not count against a candidate (replication.md).

The idle leader's device fails writes, unseen. Later both followers are killed, one commit reaches
the leader, and they are started. With `control` no commit comes. With `abort` its ext4 stops
just before that commit instead. It is a race.
"""

import subprocess
import sys
import time

from rig import TMP, Cluster, call, cleanup, lines, next_line, put, spawn, system, verdict, volume

disks = [volume(f"disk{n}", "ext4", "300M", "-E", "lazy_itable_init=0") for n in range(3)]
cluster = Cluster(dirs=[disk / "store" for disk in disks]).form()
pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0}
apply = spawn("apply", "--addr", cluster.addr, "--timeout", "1s", **pipes)


def commit() -> None:
    apply.stdin.write(lines([{"ops": [put(1, "k", "v")]}]).encode())
    next_line(apply)


commit()
time.sleep(5)
leader = cluster.leader()
followers = {0, 1, 2} - {leader}
system("sync", "-f", disks[leader])
if "abort" not in sys.argv:
    system("chattr", "+i", TMP / f"disk{leader}.img")
    cleanup.callback(system, "chattr", "-i", TMP / f"disk{leader}.img")
time.sleep(8)
for n in followers:
    cluster.kill(n)
if "abort" in sys.argv:
    system("mount", "-o", "remount,abort", disks[leader])
if "control" not in sys.argv:
    commit()
cluster.start(*followers)
done = call("put", "--addr", cluster.addr, "--timeout", "40s", "--shard", 1, "k", "w")
verdict(done.returncode == 0, f"a put exited {done.returncode}: {cluster.problems()}")
