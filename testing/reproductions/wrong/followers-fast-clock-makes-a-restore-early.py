"""`--at` "goes by the leader's clock", and is early by a second or 2% at most. Here the leader's clock and
the operator's are right. Only that of the follower which makes the backups is ahead, steadily, by 20 s.
With `control` it is right too.
"""

import datetime
import sys
import time

from pools import Pool

from rig import TMP, call, need, parse, run, spawn, stop, verdict, within

from harness.clock import Clock

AHEAD = 0 if "control" in sys.argv else 20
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
clock, fast = Clock(TMP, AHEAD), (leader() + 1) % 3
for n in (fast, *(it for it in range(3) if it != fast)):
    run("cluster", "drain", pool.addrs[n], *pool.at, "--wait", "30s")
    stop(pool.children[n])
    where = ("--cluster", pool.name, "--dir", pool.dirs[n], "--listen", pool.addrs[n])
    wrap = clock.wrap if n == fast else ()
    pool.children[n] = spawn("serve", *where, "--memory", "32MiB", *schedule, wrap=wrap)
    need(within(30, healthy), "a node did not come back")
    need(within(30, lambda: any(backups.glob("partition-0/leases/*.lease"))), "no lease")
if leader() == fast:
    run("cluster", "drain", pool.addrs[fast], *pool.at, "--wait", "30s")
    run("cluster", "drain", pool.addrs[fast], *pool.at, "--cancel")

saved = []
for n in range(60):
    run("put", *pool.at, "--group", "acme", f"m/{n:03}", "hi")
    saved.append(time.time())
    time.sleep(0.5)
need(leader() != fast, "the fast clock leads")
time.sleep(AHEAD + 4)

moment = saved[50] + 0.1
at = datetime.datetime.fromtimestamp(moment, datetime.UTC).isoformat()
done = call("dump", "--from", backups, "--group", "acme", "--at", at, "--log", "error")
if done.returncode:
    need(AHEAD, done.stderr)
    verdict(True, f"it is refused: {done.stderr}")
keys = len(parse(done.stdout)) - 1
early = moment - saved[keys] if keys < 51 else 0
verdict(
    early < 1.5,
    f"`dump --at` exits 0 with {keys} of the 51 messages saved by then, {early:.1f} s early",
)
