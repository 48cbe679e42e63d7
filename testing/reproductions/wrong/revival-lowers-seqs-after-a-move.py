"""A revived group's `seq`s and appends must pass all that it had before the recreation."""

import sys

from pools import Pool

from rig import TMP, call, free_addrs, lines, need, run, spawn, verdict, within

COUNT = 5000 if "control" in sys.argv else 500_000_000_000
APPEND = lines([{"ops": [{"op": "append", "lane": "c", "prefix": "m/", "value": "hi"}]}])

(place := TMP / "backups").mkdir()
pool = Pool("--backup-to", place, "--backup-every", "8s", replicas=3).form(linger="5m")
imported, neighbour = pool.group_in(0), pool.group_in(1)
message = {"lane": "c", "key": f"m/{COUNT:020}", "value": "old"}
run("load", *pool.at, "--group", imported, stdin=lines([message]))
run("apply", *pool.at, "--group", neighbour, stdin=APPEND)
saved = "dump", "--from", place, "--group", neighbour
need(within(60, lambda: call(*saved).returncode == 0), "there is no backup")

pool.move(imported, 1)
(before,) = run("apply", *pool.at, "--group", neighbour, stdin=APPEND)
pool.kill(*pool.nodes(1))
run("restore", "--from", place / "partition-1", "--dir", TMP / "x")
new = dict(zip("xyz", free_addrs(3), strict=True))
for zone, addr in new.items():
    spawn("serve", "--cluster", pool.name, "--dir", TMP / zone, "--listen", addr)
nodes = map("=".join, new.items())
run("cluster", "add-partition", "--addr", pool.addrs[0], "--recreate", 1, *nodes)
(after,) = run("apply", *pool.at, "--group", neighbour, stdin=APPEND)
verdict(after["seq"] > before["seq"], f"it appended {before['appended']}, then {after['appended']}")
