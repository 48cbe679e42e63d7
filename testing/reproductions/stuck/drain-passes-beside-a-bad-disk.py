"""`drain` should refuse unless the other two nodes can carry the commits (operations.md, P70, P65).

On a quiet partition one follower's disk goes bad: each sync fails after 300 ms. The operator runs
the manual's `drain NODE && restart` on the other follower (`leader`: on the leader). With `hung`
the file system is frozen instead, and the drained node stays down for 15 s. With `control` one put
comes between the fault and the drain. Needs root and strace, or for `hung` mkfs.ext4 and fsfreeze.
"""

import subprocess
import sys
import time

from rig import TMP, Cluster, call, cleanup, kill, need, run, system, verdict, volume, within

BAD, is_hung, dirs = 2, "hung" in sys.argv, None
if is_hung:
    disk = volume("disk", "ext4", "400M")
    dirs = [TMP / "a", TMP / "b", disk / "c"]
cluster = Cluster("--memory", "64MiB", dirs=dirs).form()
sound = ",".join(cluster.addrs[:BAD])


def saves():
    return call("put", "--addr", sound, "--timeout", "1s", "--shard", 0, "k", "v").returncode == 0


while cluster.leader() == BAD:
    cluster.stop(BAD)
    cluster.start(BAD)
    need(within(30, cluster.healthy), "the partition is not healthy")
run("put", "--addr", sound, "--shard", 0, "k", "v")
time.sleep(5)
node = cluster.leader() if "leader" in sys.argv else 1 - cluster.leader()
if is_hung:
    system("fsfreeze", "-f", disk)
    cleanup.callback(subprocess.run, ["fsfreeze", "-u", disk], capture_output=True)
else:
    syncs, pid = "fsync,fdatasync", str(cluster.children[BAD].pid)
    fault = f"inject={syncs}:error=EIO:delay_enter=300000"
    argv = [
        "strace",
        "-f",
        "-qq",
        "-o",
        "/dev/null",
        "-e",
        f"trace={syncs}",
        "-e",
        fault,
        "-p",
        pid,
    ]
    cleanup.callback(kill, subprocess.Popen(argv, stderr=subprocess.DEVNULL))
time.sleep(8)
if "control" in sys.argv:
    need(saves(), "the put failed")
    time.sleep(1)
drain = call("cluster", "drain", cluster.addrs[node], "--addr", sound)
if drain.returncode != 0:
    verdict(within(10, saves), f"the drain was refused: {drain.stderr}")
cluster.stop(node)
if is_hung:
    if within(15, saves):
        verdict(True, "commits went on")
    verdict(False, "the drain exited 0, and nothing was saved in the 15 s that its node was down")
time.sleep(1)
cluster.start(node)
if within(40, saves):
    verdict(True, "commits went on after the restart")
why = [it for it in cluster.problems() if "waiting" in it][:1]
verdict(False, f"the drain exited 0, and nothing is saved 40 s after the restart: {why}")
