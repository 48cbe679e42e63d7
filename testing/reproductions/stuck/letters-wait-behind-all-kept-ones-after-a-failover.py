"""A letter "usually arrives within milliseconds, and waits while its receiver is down or full" (groups.md).

300,000 users have each sent a letter, and all have arrived. One more is on its way when its sender's leader
is killed. It must arrive within 5 s of both partitions' serving again. With `control` only 1,000 have written.
"""

import bisect
import hashlib
import itertools
import signal
import sys
import time

from pools import Pool

from rig import call, lines, need, parse, run, spawn, verdict, within


class RoomyPool(Pool):
    def start(self, *nodes: int) -> None:
        for n in nodes:
            where = "--cluster", self.name, "--dir", self.dirs[n], "--listen", self.addrs[n]
            self.children[n] = spawn("serve", *where, "--memory", "256MiB")


USERS = 1000 if "control" in sys.argv else 300_000
pool = RoomyPool(partitions=2, replicas=3, shards=256).form()
ranges = sorted((it["positions"][:12], it["partition"]) for it in run("ranges", *pool.at))


def position(name: str) -> str:
    return hashlib.sha256(name.encode()).hexdigest()[:12]


def users(partition: int, count: int, stem: str) -> list[str]:
    names = (f"{stem}{n}" for n in itertools.count())
    there = (
        it for it in names if ranges[bisect.bisect(ranges, (position(it), 9)) - 1][1] == partition
    )
    return list(itertools.islice(there, count))


def send(senders: list[str], receivers: list[str]) -> None:
    unread = [{"op": "add", "key": "unread", "by": 1}]
    pairs = zip(senders, receivers, strict=True)
    run(
        "apply",
        *pool.at,
        stdin=lines(
            {"group": a, "ops": [], "send": [{"group": b, "ops": unread}]} for a, b in pairs
        ),
    )


def have_all(receivers: list[str]) -> bool:
    gets = lines({"group": it, "get": {"key": "unread"}} for it in receivers)
    return all(it["value"] == "1" for it in run("apply", *pool.at, stdin=gets))


receivers = users(1, USERS, "r")
send(users(0, USERS, "s"), receivers)
need(
    within(400, lambda: have_all(receivers[::200]) and have_all(receivers), 2),
    "letters did not arrive",
)

# A new leader's search goes by position, so this sender's turn comes late.
ann, [bob] = max(users(0, 50, "ann"), key=position), users(1, 1, "bob")
leaders: list[str] = []


def find_leader() -> bool:
    for status in parse(call("status", *pool.at, "--partition", 0).stdout):
        leaders.extend(it["addr"] for it in status.get("nodes", []) if it["role"] == "leader")
    return bool(leaders)


need(within(30, find_leader), "no leader")
leader = pool.addrs.index(leaders[0])
pool.kill(*pool.nodes(1))
send([ann], [bob])
pool.children[leader].send_signal(signal.SIGSTOP)
pool.start(*pool.nodes(1))
pool.kill(leader)
for group in ann, bob:
    run("put", *pool.at, "--group", group, "serves", "yes")
began = time.monotonic()
within(120, lambda: have_all([bob]), 0.2)
took = time.monotonic() - began
verdict(
    took < 5,
    f"beside {USERS} letters that had arrived, the last took {took:.1f} s after both partitions served",
)
