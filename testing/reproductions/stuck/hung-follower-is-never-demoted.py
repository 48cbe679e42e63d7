"""A follower whose disk hangs should be demoted like one whose disk fails, so that the other two
can restart without it.

Needs root and xfsprogs: the follower's file system is frozen.
"""

from isolation import isolate

isolate()
import subprocess
import time

from rig import TMP, Cluster, call, cleanup, need, system, verdict, volume, within

disk = volume("disk", "xfs", "1G")
cluster = Cluster(dirs=[TMP / "n0", TMP / "n1", disk / "n2"]).form()
if cluster.leader() == 2:
    cluster.stop(2)
    cluster.start(2)
    need(within(30, cluster.healthy) and cluster.leader() != 2, "the third node still leads")
leader, sound = cluster.leader(), ",".join(cluster.addrs[:2])


def saves():
    return call("put", "--addr", sound, "--timeout", "3s", "--shard", 1, "k", "v").returncode == 0


need(saves(), "no commit")


def thaw():
    return subprocess.run(["fsfreeze", "--unfreeze", disk], capture_output=True)


cleanup.callback(thaw)
system("fsfreeze", "--freeze", disk)
for _ in range(20):  # four times as long as a demotion takes
    need(saves(), "commits stopped with one hung disk")
    time.sleep(1)
cluster.kill(leader)
cluster.start(leader)
resumed = within(40, saves)
said = [it for it in cluster.problems() if not it.endswith(" ms")]
thaw()
verdict(
    resumed,
    f"20 s after a follower's disk hung, the leader restarts: commits {'resume' if resumed else 'stop for 40 s'}; {said}",
)
