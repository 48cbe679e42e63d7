"""A group "stays in use while it moves" (pool.md), and a commit may have 100,000 operations (limits.md).

While a group moves to partition 1, one commit clears a prefix and puts a key in each of 40,000 lanes. Another
group of partition 1 must go on taking commits, and the move must end within a minute. With `control` that commit
comes just before the move.
"""

import itertools
import os
import sys
import threading
import time

from pools import Pool

from rig import need, spawn, verdict_now, within
from shardroot import Client, Commit, Error

LANES = int(os.environ.get("LANES", 40_000))


class RoomyPool(Pool):
    def start(self, *nodes: int) -> None:
        for n in nodes:
            where = "--cluster", self.name, "--dir", self.dirs[n], "--listen", self.addrs[n]
            self.children[n] = spawn("serve", *where, "--memory", "256MiB")


pool = RoomyPool(partitions=2, replicas=3, shards=512).form()
name = pool.group_in(0)
moving, other = Client(pool.at[1]).group(name), Client(pool.at[1]).group(pool.group_in(1))
for n in range(80):  # So that the copy takes four seconds.
    moving.commit(Commit().put("files", f"k{n}", os.urandom(100_000)))
reset = Commit()
for n in range(LANES):
    reset.delete_prefix(f"u/{n}", "draft/").put(f"u/{n}", "state", "reset")
saved = [time.monotonic()]


def write() -> None:
    while True:
        try:
            other.commit(Commit().put("", "k", "v"))
            saved.append(time.monotonic())
        except Error as error:
            print(type(error).__name__, str(error)[:150], flush=True)
        time.sleep(0.05)


threading.Thread(target=write, daemon=True).start()
if "control" in sys.argv:
    moving.commit(reset)
move = spawn(
    "cluster", "move", *pool.at, "--group", name, "--to", 1, "--move-rate", "2MB", "--timeout", "5m"
)
if "control" not in sys.argv:
    time.sleep(1.5)
    need(move.poll() is None, "the move has already ended")
    moving.commit(reset)
has_ended = within(60, lambda: move.poll() is not None)
times = [*saved, time.monotonic()]
gap = max(b - a for a, b in itertools.pairwise(times))
verdict_now(
    has_ended and gap < 5,
    f"another group of the target saved nothing for {gap:.1f} s, and the move {'ended' if has_ended else 'has not ended'}",
)
