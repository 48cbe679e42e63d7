"""With "a whole zone lost, every partition goes on with two copies" (cluster.md), and "any live address" will do.

A pool has 16 partitions in three zones. The first zone's machines lose power, so nothing answers their
packets. Every partition soon has a leader. New clients, each with the address of one live node, then read
a group. Each must have its answer within 10 s. With `control` the lost zone's ports refuse connections.
"""

import isolation

isolation.isolate(network=True)

import hashlib
import itertools
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from pools import Pool

from rig import call, need, run, system, verdict, within

PARTITIONS = 16
system("ip", "link", "set", "lo", "up")
pool = Pool(partitions=PARTITIONS, replicas=3, shards=16).form()
need(
    within(60, lambda: not call("cluster", "status", *pool.at, "--check").returncode), "not formed"
)
last = next(it for it in run("ranges", *pool.at) if it["partition"] == PARTITIONS - 1)
first, end = last["positions"].split("-")
names = (f"g{n}" for n in itertools.count())
group = next(it for it in names if first <= hashlib.sha256(it.encode()).hexdigest()[:12] <= end)
run("put", "--addr", pool.addrs[0], "--group", group, "k", "v")

lost = range(0, len(pool.addrs), 3)
if "control" not in sys.argv:
    ports = ",".join(pool.addrs[n].split(":")[1] for n in lost)
    drops = f"tcp dport {{ {ports} }} drop; tcp sport {{ {ports} }} drop;"
    system("nft", f"table ip cut {{ chain in {{ type filter hook input priority 0; {drops} }}; }}")
pool.kill(*lost)
time.sleep(15)
live = [addr for n, addr in enumerate(pool.addrs) if n not in lost]
status = run("cluster", "status", "--addr", live[0], "--all")[0]
has_leader = [any(it["role"] == "leader" for it in own["nodes"]) for own in status["partitions"]]
need(all(has_leader), "a partition has no leader")


def read(addr: str) -> tuple[bool, float, str]:
    began = time.monotonic()
    done = call("get", "--addr", addr, "--timeout", "10s", "--group", group, "k")
    return done.returncode == 0, time.monotonic() - began, done.stderr


with ThreadPoolExecutor(8) as threads:
    results = list(threads.map(read, live[:24]))
failures = [it[2] for it in results if not it[0]]
verdict(
    not failures,
    f"{len(failures)} of {len(results)} new clients failed, and the slowest took "
    f"{max(it[1] for it in results):.1f} s {failures[:1]}",
)
