"""P24: a key that `append` made names one message, also through a move.

A partition is recreated from its backup. One of its groups is copied to another partition by `dump`
and `load`. The copy gets appends, is emptied, and moves. Later appends must get new keys.
With `control` nothing is recreated.
"""

import sys

from pools import Pool

from rig import TMP, call, free_addrs, lines, need, run, spawn, verdict, within

APPEND = {"op": "append", "lane": "c", "prefix": "m/", "value": "hi"}


def apply(*commits):
    return run("apply", *pool.at, "--group", group, stdin=lines({"ops": it} for it in commits))


def keys():
    return [it["key"] for it in run("dump", *pool.at, "--group", group) if "key" in it]


(place := TMP / "backups").mkdir()
pool = Pool("--backup-to", place, "--backup-every", "2s").form()
group = pool.group_in(1)
apply([APPEND])
if "control" not in sys.argv:
    saved = "dump", "--from", place, "--group", group
    need(within(60, lambda: call(*saved).returncode == 0), "there is no backup")
    pool.kill(1)
    run("restore", "--from", place / "partition-1", "--dir", TMP / "x")
    (addr,) = free_addrs(1)
    spawn("serve", "--cluster", pool.name, "--dir", TMP / "x", "--listen", addr)
    run("cluster", "add-partition", "--addr", pool.addrs[0], "--recreate", 1, f"x={addr}")

apply([APPEND])
dumped = [it for it in run("dump", *pool.at, "--group", group) if "key" in it]
group = pool.group_in(0, "copy")
rows = lines({field: it[field] for field in ("lane", "key", "value")} for it in dumped)
run("load", *pool.at, "--group", group, stdin=rows)
apply(*[[APPEND]] * 100)
used = keys()
apply([{"op": "delete", "lane": "c", "key": key} for key in used])
pool.move(group, 1)
apply(*[[APPEND]] * 100)
again = sorted(set(used) & set(keys()))
verdict(not again, f"{len(again)} keys name a second message {again[:1]}")
