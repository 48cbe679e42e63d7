"""`compact --purge` should end, and name a copy that it could not purge (retention.md, P90, P69).

A follower's file system is frozen on a quiet partition, and then a purge is run with `--timeout 5s`.
Once it has waited 10 s, puts begin, so that the leader learns of the hung disk and demotes that node.
With `control` one put comes between the freeze and the purge. Needs root, mkfs.ext4 and fsfreeze.
"""

import subprocess
import sys
import time

from rig import TMP, Cluster, call, cleanup, need, run, spawn, system, verdict, volume, within

HUNG = 2
disk = volume("disk", "ext4", "400M")
cluster = Cluster("--memory", "64MiB", dirs=[TMP / "a", TMP / "b", disk / "c"]).form()
while cluster.leader() == HUNG:
    cluster.stop(HUNG)
    cluster.start(HUNG)
    need(within(30, cluster.healthy), "the partition is not healthy")
sound = ("--addr", ",".join(cluster.addrs[:HUNG]))
run("put", *sound, "--shard", 1, "secret", "value")
run("delete", *sound, "--shard", 1, "secret")
time.sleep(4)
system("fsfreeze", "-f", disk)
cleanup.callback(subprocess.run, ["fsfreeze", "-u", disk], capture_output=True)
if "control" in sys.argv:
    run("put", *sound, "--shard", 0, "k", "v")
purge = spawn("compact", "--purge", *sound, "--timeout", "5s", stdout=subprocess.PIPE)


def has_ended():
    return purge.poll() is not None


def has_ended_beside_puts():
    call("put", *sound, "--shard", 0, "k", "v")
    return has_ended()


if within(10, has_ended) or within(90, has_ended_beside_puts, 1):
    need(purge.returncode == 1, f"the purge exited {purge.returncode}")
    verdict(b"it was not purged" in purge.stdout.read(), "the purge ended")
verdict(False, f"the purge has not ended in 100 s, though status says {cluster.problems()}")
