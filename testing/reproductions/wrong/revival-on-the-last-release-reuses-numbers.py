"""After a revival during an upgrade, an imported prefix's appends go on above the lost ones.

SHARDROOT_PREVIOUS names the last release. A group moves from partition 1 to 0, and all but partition 1 is upgraded.
Partition 0 goes back to before the move, so the copy that lingers on 1 is to be revived. That is
compacted and upgraded too. With `follower` each has three copies, and only one follower of partition 1
is old until then. That one leads in the end.
"""

import shutil
import signal
import sys
import time

from pools import Pool

import rig
from rig import TMP, call, lines, need, parse, run, system, verdict, within

present = rig.use_previous_release()
pool = Pool(replicas=3 if "follower" in sys.argv else 1).form("1h")
name = pool.group_in(1)
group = *pool.at, "--group", name
owners, (*others, last) = pool.nodes(0), pool.nodes(1)
run("put", *group, f"m/{1_512_085_950_000_216:020}", "imported")
pool.kill(*owners)
for n in owners:
    system("cp", "-a", pool.dirs[n], TMP / f"old{n}")
pool.start(*owners)
pool.move(name, 0)


def is_served() -> bool:
    return call("get", *group, "x", "--timeout", "2s").returncode == 0


def leader() -> str | None:
    """That of partition 1, once all its nodes serve."""
    status = parse(call("cluster", "status", *pool.at, "--all").stdout)[0]
    roles = {it["role"]: it["addr"] for it in status["partitions"][1]["nodes"]}
    return roles.get("leader") if set(roles) <= {"leader", "follower"} else None


def is_last_leading() -> bool:
    """Restarts any other leader, while only that node can take its handover."""
    if (addr := leader()) not in (None, pool.addrs[last]):
        (third,) = set(others) - {n := pool.addrs.index(addr)}
        pool.children[third].send_signal(signal.SIGSTOP)
        call("put", *group, "x", "v", "--timeout", "5s")
        rig.stop(pool.children[n])
        pool.children[third].send_signal(signal.SIGCONT)
        within(30, is_served)
        pool.start(n)
    return addr == pool.addrs[last]


def upgrade(*all: int) -> None:
    for n in all:
        pool.kill(n)
        pool.start(n)
        need(within(60, is_served), "it is not served")
        time.sleep(1)


def append() -> str:
    op = {"op": "append", "prefix": "m/", "value": "new"}
    return run("apply", *group, stdin=lines([{"ops": [op]}]))[0]["appended"][0]


rig.BIN = present
upgrade(*range(last + 1, last + 4), *owners, *others)
if others:
    run("cluster", "drain", pool.addrs[last], *pool.at)
lost = [append() for _ in range(3)]
time.sleep(4)  # For the catalogue's note.
pool.kill(*owners)
for n in owners:
    shutil.rmtree(pool.dirs[n])
    (TMP / f"old{n}").rename(pool.dirs[n])
pool.start(*owners)
need(rig.accept_old_disks(pool.addrs[0], 0), "the old disks were not noticed")


def says_why() -> bool:
    done = call("cluster", "reconcile", "--addr", pool.addrs[0], "--timeout", "3s")
    return "upgrade the nodes of partition 1" in done.stderr


need(within(60, lambda: is_served() or says_why()), "it is not revived, and nothing says why")
# The old release gets time for a reconcile of its own.
was_revived = within(10, is_served)
call("compact", "--addr", pool.addrs[last], "--partition", 1)  # As any flush would.
upgrade(last)
need(within(90, is_last_leading, 0.5), "it does not come to lead")
need(pool.locate(name) == 1, "the copy that lingered was not revived")
key = append()
verdict(key > lost[-1], f"{key} came after {lost}; revived before the upgrade: {bool(was_revived)}")
