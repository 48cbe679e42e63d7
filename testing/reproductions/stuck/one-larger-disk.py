"""A partition whose data fills its disks should refuse puts, and go on reading and deleting, also
if one disk is larger.

Two copies have 64 MiB and the third 192 MiB, as after the first step of "replace the nodes, one at
a time, with machines that have larger disks". Nothing else writes to the disks, no fault is made,
and every setting is the default. Puts are sent until they fail. Then a read, a delete of everything
and a new put must each work. Needs root.
"""

import os

from isolation import isolate

isolate()
import base64
import time

from rig import Cluster, call, free_mib, lines, mount, need, put, verdict, within

disks = [
    mount(f"d{n}", "-t", "tmpfs", "-o", f"size={mib}m", "tmpfs")
    for n, mib in enumerate((64, 64, 192))
]
cluster = Cluster(dirs=[disk / "store" for disk in disks]).form()


def works(*requests):
    return (
        call("apply", "--addr", cluster.addr, "--timeout", "5s", stdin=lines(requests)).returncode
        == 0
    )


failures = 0
for batch in range(300):
    values = (base64.b64encode(os.urandom(12000)).decode() for _ in range(64))
    if not works(
        *({"ops": [put(n % 8, f"k{batch:03}/{n}", value)]} for n, value in enumerate(values))
    ):
        failures += 1
        time.sleep(1)
    if failures == 4:
        break
need(failures == 4 and free_mib(disks[0]) < 16, "the disks did not fill")

reads = within(20, lambda: works({"get": {"shard": 0, "key": "k000/0"}}), 0.5)
everything = [
    {"op": "delete_range", "shard": shard, "start": "", "end": None} for shard in range(8)
]
deletes = within(30, lambda: works({"ops": everything}), 0.5)
puts = deletes and within(40, lambda: works({"ops": [put(0, "a", "b")]}), 0.5)
print("\n".join(cluster.problems()))
verdict(
    reads and deletes and puts,
    f"on full disks: read {reads}, delete {deletes}, put afterwards {puts}; free MiB {[free_mib(d) for d in disks]}",
)
