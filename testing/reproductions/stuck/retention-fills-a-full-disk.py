"""A retention rule that expires everything on a full disk should give the space back, and puts
should resume.

The store has 16,384 shards on 200 MiB, so that a block for each shard is more than the room that
puts leave free. The same holds for 65,536 shards on a disk of 2.2 GB. Nothing else writes to the
disk, and no fault is made. The rule is set, and 40 s later the operator does what the manual
advises: an empty commit and `compact`, again and again. With the argument 3 there are three copies.
Needs root.
"""

import os
import sys

from isolation import isolate

isolate()
import base64
import time

from rig import (
    Cluster,
    call,
    free_mib,
    kill,
    lines,
    mount,
    need,
    put,
    run,
    serve,
    spawn,
    verdict,
    within,
)

SHARDS, COPIES = 16384, int(sys.argv[1]) if sys.argv[1:] else 1
disks = [
    mount(f"d{n}", "-t", "tmpfs", "-o", "size=200m,nr_inodes=500000", "none") for n in range(COPIES)
]
if COPIES == 3:
    addr = Cluster(shards=SHARDS, dirs=[disk / "store" for disk in disks]).form().addr
else:
    addr = serve(disks[0] / "store", "--shards", SHARDS)[1]

refusals = 0
for first in range(0, 4 * SHARDS, 256):
    commits = (
        {"ops": [put(n % SHARDS, f"k{n}", base64.b64encode(os.urandom(5900)).decode())]}
        for n in range(first, first + 256)
    )
    if "disk_full" in call("apply", "--addr", addr, stdin=lines(commits)).stdout:
        refusals += 1
        call("compact", "--addr", addr)
        if refusals == 3:
            break
need(refusals == 3, "the disk did not fill")
before = min(map(free_mib, disks))
run("retention", "set", "--addr", addr, "--keys", "k", "--after", "5s")
time.sleep(40)


def works(*args, **more):
    return call(*args, "--addr", addr, "--timeout", "3s", **more).returncode == 0


def is_rescued():
    works("apply", stdin=lines([{"ops": []}]))
    compact = spawn("compact", "--addr", addr)
    within(5, lambda: compact.poll() is not None)
    kill(compact)
    return works("put", "--shard", 0, "a", "b") and min(map(free_mib, disks)) > 2 * before


rescued = within(40, is_rescued, 1)
verdict(
    rescued,
    f"{before} MiB free before the rule and {min(map(free_mib, disks))} after; put {works('put', '--shard', 0, 'a', 'b')}, "
    f"delete {works('delete', '--shard', SHARDS - 1, 'k')}, get {works('get', '--shard', 0, 'a')}",
)
