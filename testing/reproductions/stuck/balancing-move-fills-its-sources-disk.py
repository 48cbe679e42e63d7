"""The cluster's own move must not take its source from the groups that stay there (1196).

The controller gives a range to a new partition with a slow disk. One key in it is overwritten faster
than that can copy. A group that is not moving must still commit at its usual pace, as the source
holds under 1 MB and has 8 MiB of history. With `control` the writes begin once no move is left.
"""

import hashlib
import itertools
import os
import sys
import threading
import time
from contextlib import suppress

from pools import Pool

from rig import TMP, free_addrs, free_mib, mount, need, run, spawn, verdict_now, within
from shardroot import Client, Commit


def incoming() -> list[str]:
    return [it["positions"] for it in run("ranges", *pool.at) if it["state"] == "incoming"]


def position_of(name: str) -> str:
    return hashlib.sha256(name.encode()).hexdigest()[:12]


def find(is_moving: bool, stem: str) -> str:
    for name in (f"{stem}{n}" for n in itertools.count()):
        position = position_of(name)
        if first <= position <= last if is_moving else position > "f":
            return name


def upload(group: str) -> bool:
    with suppress(Exception):
        return bool(client.group(group).commit(Commit().put("", "file", value)))
    return False


def write() -> None:
    while True:
        upload(busy)
        time.sleep(0.02)


def pace() -> int:
    until, saved = time.time() + 3, 0
    while time.time() < until:
        saved += upload(bystander)
        time.sleep(0.05)
    return saved


pool, (new,), value = Pool("--history", "8MiB", partitions=1), free_addrs(1), os.urandom(200_000)
pool.kill(0)
pool.dirs[0] = mount("disk", "-t", "tmpfs", "-o", "size=400m", "tmpfs") / "store"
pool.start(0)
pool.form()
where = "--cluster", pool.name, "--dir", TMP / "new", "--listen", new
spawn("serve", *where, *pool.flags, "--memory", "32MiB", "--fsync-delay", "100ms")
run("cluster", "add-partition", *pool.at, "--groups", f"x={new}")
client = Client(pool.at[1], timeout=10)
run("cluster", "auto", *pool.at, "--balance", "on")
need(within(60, incoming, 0), "nothing moves")
first, last = incoming()[0].split("-")
need(last < "f", "the bystander moves")
busy, bystander = find(True, "g"), find(False, "b")
if "control" in sys.argv:
    run("cluster", "auto", *pool.at, "--balance", "off")
    need(within(60, lambda: not incoming()), "the move goes on")
time.sleep(0.6)
for _ in range(4):
    threading.Thread(target=write, daemon=True).start()
before = pace()
time.sleep(30)
# Once that move has ended, the controller may give the bystander's own range to the slow partition.
names = itertools.chain([bystander], (f"b{n}" for n in itertools.count()))
bystander = next(it for it in names if position_of(it) > last and pool.locate(it) == 0)
after, free = pace(), free_mib(TMP / "disk")
need(pool.locate(bystander) == 0, "the bystander has moved")
figure = f"another group saved {before} commits in 3 s, and later {after}. {free} MiB are free"
verdict_now(3 * after > before, f"{figure}. Moving: {incoming()}")
