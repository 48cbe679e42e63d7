"""A move's source drops its copy only once the take "is on every replica" (pool.md).

A group moves to a lone partition, whose disk dies within the linger. Its node still runs, and
`cluster status` names the disk. After the linger the partition is recreated empty.
`damage`: the group's table is garbled instead. `control`: the node dies with its disk.
"""

import os
import sys
import time

from pools import Pool

from rig import TMP, call, free_addrs, lines, need, parse, run, spawn, verdict, volume, within

from harness import disks

LINGER = 15
pool = Pool("--scrub-period", "2s")
pool.kill(1)
pool.dirs[1] = store = volume("disk", "ext4", "1G") / "store"
pool.start(1)
pool.form(linger=f"{LINGER}s")
at = ("--addr", pool.addrs[0])
group = (*at, "--group", pool.group_in(0))
puts = ({"op": "put", "key": f"k{n}", "value": os.urandom(500).hex()} for n in range(200))
run("apply", *group, stdin=lines({"ops": [it]} for it in puts))


def has_copy():
    return any(it["state"] != "owned" for it in run("ranges", *at, "--partition", 0))


def is_reported():
    status = call("cluster", "status", "--backups-by-hand", *at)
    return any(it["problems"] for it in parse(status.stdout))


run("cluster", "move", *group, "--to", 1)
if "damage" in sys.argv:
    run("compact", *group)
    table = max(store.glob("tables/*"), key=lambda it: it.stat().st_size)
    os.pwrite(os.open(table, os.O_RDWR), os.urandom(512), table.stat().st_size // 2)
else:
    disks.shut_down(store.parent)
if "control" in sys.argv:
    pool.kill(1)
need(within(10, is_reported) and has_copy(), "the fault was not reported within the linger")
within(LINGER + 15, lambda: not has_copy(), 0.5)
was_kept = has_copy()

pool.kill(1)
[heir] = free_addrs(1)
spawn("serve", "--cluster", pool.name, "--dir", TMP / "heir", "--listen", heir)
recreate = ("--recreate", 1, f"--off={pool.addrs[1]}", "--accept-data-loss", f"z1={heir}")
run("cluster", "add-partition", *recreate, *at)
time.sleep(2)
call("cluster", "reconcile", *at)
left = sum("key" in it for it in parse(call("dump", *group, "--timeout", "10s").stdout))
verdict(left == 200, f"{left} of 200 keys are left; the source had kept its copy: {was_kept}")
