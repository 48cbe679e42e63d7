"""deletion.md: "a value is gone after `--history`, the next backup and then `--backup-keep`". Also across an upgrade.

The command is upgraded first, as the manual says. It erases a group while a node of SHARDROOT_PREVIOUS still makes the
backups. All nodes are then upgraded, and go on making backups. History is 6 s, and backups are kept for 3 s.
With `control` the erasure comes after the upgrade.
"""

import contextlib
import os
import sys
import time

from pools import Pool

import rig
from rig import TMP, call, lines, need, run, stop, verdict, within

new = rig.use_previous_release()
(place := TMP / "backups").mkdir()
schedule = "--backup-to", place, "--backup-every", "1s", "--backup-keep", "3s", "--history", "6s"
pool = Pool(*schedule, partitions=1, shards=256).form()
secret, rig.BIN = os.urandom(200), new


def holders(folder):
    found = []
    for it in folder.rglob("*"):
        with contextlib.suppress(FileNotFoundError):
            found += [it.name] * (it.is_file() and secret[100:124] in it.read_bytes())
    return found


def put(group, value):
    op = {"op": "put", "key": "k", "value_base64": rig.base64.b64encode(value).decode()}
    run("apply", *pool.at, "--group", group, stdin=lines([{"ops": [op]}]))


def upgrade():
    for n in reversed(range(4)):
        stop(pool.children[n])
        pool.start(n)
        need(
            within(60, lambda: not call("cluster", "status", *pool.at, "--check").returncode),
            "unwell",
        )


for n in range(30):
    put(f"g{n}", os.urandom(2000))
put("acme", secret)
run("compact", *pool.at, "--partition", 0)  # As time would bring them all into tables.
time.sleep(4)
need(within(30, lambda: holders(place)), "no backup has the value")
if "control" in sys.argv:
    upgrade()
run("erase", *pool.at, "--group", "acme")
put("g0", b"x")
time.sleep(3)
if "control" not in sys.argv:
    upgrade()
for n in range(20):
    put("g0", b"%d" % n)
    time.sleep(1)
time.sleep(20)
need(not holders(pool.dirs[0]), "the node still has it")
left = holders(place)
verdict(not left, f"40 s and 20 backups after the upgrade, with 10 s stated, it is in {left}")
