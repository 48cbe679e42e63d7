"""A leader whose file system has failed should hand over, and reads should go on (P67, P69, P74).

The leader's ext4 shuts down, as XFS and ext4 do after a fatal error. For 30 s clients then send
gets, and puts with a condition, of keys that are in tables. With `control` one plain put comes
first. Needs root, a mount namespace of its own and mkfs.ext4.
"""

import fcntl
import os
import struct
import sys
import time

from rig import TMP, Cluster, call, fill, lines, mount, need, put, run, system, verdict, within

BAD, SHARDS, EXT4_IOC_SHUTDOWN, NO_FLUSH = 2, 64, 0x8004587D, 2
system("truncate", "-s", "600M", TMP / "image")
system("mkfs.ext4", "-q", TMP / "image")
disk = mount("disk", "-o", "loop", TMP / "image")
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
handle = os.open(disk, os.O_RDONLY)
fcntl.ioctl(handle, EXT4_IOC_SHUTDOWN, struct.pack("I", NO_FLUSH))
os.close(handle)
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
