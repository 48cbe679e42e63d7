"""You can "restore any moment of the last week", and `--at` "goes by the leader's clock". Here that clock
and the operator's are right. Only that of the follower which makes the backups is behind, steadily, by 20 s.
With `control` it is right too.
"""

import datetime
import sys
import time

from pools import Pool

from rig import TMP, call, need, run, spawn, stop, verdict, within

from harness.clock import Clock

SHIFT = 0 if "control" in sys.argv else -20
(backups := TMP / "backups").mkdir()
schedule = ("--backup-to", backups, "--backup-every", "3s")
pool = Pool(partitions=1, replicas=3).form()


def healthy():
    return call("cluster", "status", *pool.at, "--check").returncode == 0


def leader() -> int:
    nodes = run("cluster", "status", *pool.at, "--all")[0]["partitions"][0]["nodes"]
    return next(pool.addrs.index(it["addr"]) for it in nodes if it["role"] == "leader")


# All three get the schedule, and the follower has it first.
need(within(30, healthy), "no cluster")
clock, slow = Clock(TMP, SHIFT), (leader() + 1) % 3
for n in (slow, *(it for it in range(3) if it != slow)):
    run("cluster", "drain", pool.addrs[n], *pool.at, "--wait", "30s")
    stop(pool.children[n])
    where = ("--cluster", pool.name, "--dir", pool.dirs[n], "--listen", pool.addrs[n])
    wrap = clock.wrap if n == slow else ()
    pool.children[n] = spawn("serve", *where, "--memory", "32MiB", *schedule, wrap=wrap)
    need(within(30, healthy), "a node did not come back")
    need(within(30, lambda: any(backups.glob("partition-0/leases/*.lease"))), "no lease")
if leader() == slow:
    run("cluster", "drain", pool.addrs[slow], *pool.at, "--wait", "30s")
    run("cluster", "drain", pool.addrs[slow], *pool.at, "--cancel")

saved = []
for n in range(60):
    run("put", *pool.at, "--group", "acme", f"m/{n:03}", "hi")
    saved.append(time.time())
    time.sleep(0.5)
need(leader() != slow, "the slow clock leads")
time.sleep(5)

refusals = []
for n in range(10, 40, 3):
    at = datetime.datetime.fromtimestamp(saved[n] + 0.1, datetime.UTC).isoformat()
    done = call("dump", "--from", backups, "--group", "acme", "--at", at, "--log", "error")
    refusals += [done.stderr] if done.returncode else []
verdict(
    not refusals,
    f"{len(refusals)} of 10 moments that the backups cover are refused. {refusals[:1]}",
)
