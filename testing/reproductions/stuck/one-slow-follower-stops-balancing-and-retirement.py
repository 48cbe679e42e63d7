"""pool.md: "a new partition fills by itself", and `retire` "moves every group off the partition".

One follower's disk takes 700 ms to sync. No commit waits for it, and it stays some 70 commits behind. Its partition gets 100
commits a second. A new partition must get a range within 30 s. If not, `cluster retire` is tried for 20 s more.
With `control` that disk is as fast as the others.
"""

import sys
import threading
import time

from pools import Pool

from rig import TMP, call, free_addrs, need, parse, run, spawn, verdict_now, within
from shardroot import Client, Commit

pool = Pool(partitions=1, replicas=3, shards=32).form()


def roles() -> dict[str, str]:
    found = parse(call("status", *pool.at, "--partition", 0).stdout)
    return {it["addr"]: it["role"] for status in found for it in status["nodes"]}


def write() -> None:
    acme = Client(pool.at[1]).group("acme")
    while True:
        saved.append(acme.commit(Commit().append("c/9", "m/", "hi")))
        time.sleep(0.01)


def moved() -> int:
    return sum(it["partition"] == 1 for it in run("ranges", *pool.at))


slow = next(n for n in pool.nodes(0) if roles()[pool.addrs[n]] == "follower")
pool.kill(slow)
pool.flags = () if "control" in sys.argv else ("--fsync-delay", "700ms")
pool.start(slow)
need(within(60, lambda: sorted(roles().values()) == ["follower"] * 2 + ["leader"]), "no follower")
saved: list[object] = []
threading.Thread(target=write, daemon=True).start()
need(within(30, lambda: len(saved) > 200), "no commits")  # Until then that follower keeps up.
new = free_addrs(3)
for n, addr in enumerate(new):
    spawn(
        "serve",
        "--cluster",
        pool.name,
        "--dir",
        TMP / f"new{n}",
        "--listen",
        addr,
        "--memory",
        "32MiB",
    )
run("cluster", "add-partition", *pool.at, "--groups", *(f"z{n}={it}" for n, it in enumerate(new)))
run("cluster", "auto", *pool.at, "--balance", "on")
if within(30, moved, 0.5):
    verdict_now(True, "the new partition has begun to fill")
retire = call("cluster", "retire", *pool.at, "--partition", 0, "--timeout", "20s")
status = parse(call("cluster", "status", *pool.at, "--all").stdout)[0]
print(retire.stderr.strip(), *(it["message"] for it in status["problems"]), sep="\n")
need(len(saved) > 1000, f"only {len(saved)} commits were saved")
verdict_now(
    False,
    f"the balancer moved nothing in 30 s; `retire` moved {moved()} ranges and exited with {retire.returncode}; "
    f"status says healthy {status['healthy']}; {len(saved)} commits were saved",
)
