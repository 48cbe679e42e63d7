"""A leader whose file system has failed should hand over, and reads should go on (P67, P69, P74).

The leader's ext4 shuts down, as XFS and ext4 do after a fatal error. For 30 s clients then send
gets, and puts with a condition, of keys that are in tables. With `control` one plain put comes
first. Needs root, a mount namespace of its own and mkfs.ext4.
"""

import sys
import time

from rig import TMP, Cluster, call, fill, lines, need, put, run, verdict, volume, within

from harness.disks import shut_down

BAD, SHARDS = 2, 64
disk = volume("disk", "ext4", "600M")
cluster = Cluster("--memory", "16MiB", dirs=[TMP / "a", TMP / "b", disk / "c"], shards=SHARDS)
addr = ("--addr", cluster.form().addr)
fill(cluster.addr, list(range(3000)), SHARDS)
run("compact", *addr)
cluster.stop(BAD)
cluster.start(BAD)
need(within(30, cluster.healthy), "the partition is not healthy")
for _ in range(30):
    if (leader := cluster.leader()) == BAD:
        break
    cluster.stop(leader)
    cluster.start(leader)
    need(within(30, cluster.healthy), "the partition is not healthy")
need(cluster.leader() == BAD, "that node never led")
run("put", *addr, "--shard", 0, "k", "v")
time.sleep(5)
shut_down(disk)
if "control" in sys.argv:
    run("put", *addr, "--shard", 0, "k", "w")
failed = []
for n in range(1, 31):
    key = {"shard": n, "key": f"k{n:07}"}
    for request in [{"get": key}, {"if": [key | {"version": n + 1}], "ops": [put(n, "new", "v")]}]:
        done = call("apply", *addr, stdin=lines([request]))
        failed += [done.stdout or done.stderr] * (done.returncode != 0)
    time.sleep(1)
verdict(
    len(failed) < 10,
    f"{len(failed)} of 60 requests failed. That node leads: {cluster.leader() == BAD}. "
    f"Problems: {cluster.problems()}. The last: {failed[-1:]}",
)
