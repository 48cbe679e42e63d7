"""After an import with Slack's ids, no deleted message's id goes to a later one (1168).

A group imports 300 conversations. Each gets a message, and all are deleted and compacted away. Then the
group moves, and its new partition is recreated from a backup. With `control` it stays where it is.
"""

import sys

from pools import Pool

from rig import TMP, call, free_addrs, lines, need, run, spawn, verdict, within

PREFIXES, SLACK = [f"c{n}/m/" for n in range(300)], 1_512_085_950_000_216

(place := TMP / "backups").mkdir()
pool = Pool("--backup-to", place, "--backup-every", "2s").form()
name, faults = pool.group_in(0), []
group, last = (*pool.at, "--group", name), dict.fromkeys(PREFIXES, SLACK)


def post(when: str) -> None:
    commits = [{"ops": [{"op": "append", "prefix": it, "value": "hi"}]} for it in PREFIXES]
    for prefix, receipt in zip(PREFIXES, run("apply", *group, stdin=lines(commits)), strict=True):
        number = int(receipt["appended"][0][-20:])
        if number <= last[prefix]:
            faults.append(f"{when}, {prefix} got {number} after {last[prefix]}")
        last[prefix] = number
    empty = {"op": "delete_range", "start": "c", "end": "d"}
    run("apply", *group, stdin=lines([{"ops": [empty]}]))


run("load", *group, stdin=lines({"key": f"{it}{SLACK:020}", "value": "old"} for it in PREFIXES))
post("after the import")
run("compact", *group)
if "control" not in sys.argv:
    pool.move(name, 1)
    post("after the move")
    run("put", *group, "saved", "yes")
    dump = "dump", "--from", place, "--group", name
    need(within(60, lambda: "saved" in call(*dump).stdout), "there is no backup")
    run("restore", "--from", place / "partition-1", "--dir", TMP / "x")
    post("after the backup")
    pool.kill(*pool.nodes(1))
    (addr,) = free_addrs(1)
    spawn("serve", "--cluster", pool.name, "--dir", TMP / "x", "--listen", addr)
    run("cluster", "add-partition", "--addr", pool.addrs[0], "--recreate", 1, f"x={addr}")
post("at the end")
verdict(not faults, f"{len(faults)} ids were used again: {faults[:3]}")
