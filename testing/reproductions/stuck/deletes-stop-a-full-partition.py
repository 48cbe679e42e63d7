"""Deleting keys on three full disks of one size should leave a partition that reads, deletes, and
takes puts again.

Every setting is the default (4,096 shards), the disks have 128 MiB, and nothing else writes to
them. Puts fill them. Then keys are deleted, a hundred to a commit, as the manual advises. A delete
may be refused, but the partition must not stop. Needs root.
"""

import os

from isolation import isolate

isolate()
import base64
import time

from rig import Cluster, call, free_mib, lines, mount, need, put, verdict, within

SHARDS, PER_COMMIT = 4096, 13107
disks = [mount(f"d{n}", "-t", "tmpfs", "-o", "size=128m", "none") for n in range(3)]
cluster = Cluster(shards=SHARDS, dirs=[disk / "store" for disk in disks]).form()


def text(size):
    return base64.b64encode(os.urandom(size * 3 // 4)).decode()


def works(*requests):
    return (
        call("apply", "--addr", cluster.addr, "--timeout", "5s", stdin=lines(requests)).returncode
        == 0
    )


keys, refusals = [], 0
while refusals < 4 and len(keys) < 2_000_000:
    more = [((len(keys) + n) % SHARDS, text(60)) for n in range(PER_COMMIT)]
    if works({"ops": [put(shard, key, text(100)) for shard, key in more]}):
        keys += more
    else:
        refusals += 1
        time.sleep(1)
need(refusals == 4, "the disks did not fill")


def reads():
    return works({"get": {"shard": 0, "key": "a"}})


print("before the deletes, reads", "work" if reads() else "fail")

deletes = [{"op": "delete", "shard": shard, "key": key} for shard, key in keys[:100_000]]
for first in range(0, len(deletes), 10_000):
    if not works(*({"ops": deletes[at : at + 100]} for at in range(first, first + 10_000, 100))):
        break
left = list(range(SHARDS))


def empty_shards():
    """A few at a time, so that no delete needs much room."""
    while left and works(
        {
            "ops": [
                {"op": "delete_range", "shard": shard, "start": "", "end": None}
                for shard in left[:32]
            ]
        }
    ):
        del left[:32]
    return not left


puts = within(45, empty_shards, 1) and within(30, lambda: works({"ops": [put(0, "a", "b")]}), 1)
print("\n".join(cluster.problems()))
verdict(
    puts,
    f"{SHARDS - len(left)} of {SHARDS} shards could be emptied; reads {'work' if reads() else 'fail'}, "
    f"puts {'work' if puts else 'fail'}; free MiB {[free_mib(disk) for disk in disks]}",
)
