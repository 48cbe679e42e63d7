"""While a target "is over about 5 s behind them, nothing is sealed" (pool.md, 1196).

A quiet group moves to a partition with a slow disk. One commit of 6 MB comes in the last of the ten
light rounds before the seal. With `control` it comes in an earlier one.
"""

import os
import subprocess
import sys
import time

from pools import Pool

from rig import need, run, spawn, verdict, within
from shardroot import Client, Commit


def seq() -> int:
    return run("status", *pool.at, "--partition", 1)[0]["nodes"][0]["seq"]


def move(name: str) -> subprocess.Popen[bytes]:
    flags = "--group", name, "--to", 1, "--timeout", "120s"
    return spawn("cluster", "move", *pool.at, *flags, stdout=subprocess.PIPE)


def has(state: str) -> bool:
    return any(it["state"] == state for it in run("ranges", *pool.at))


pool = Pool().form("1h")
group, other = pool.group_in(0), pool.group_in(1)
pool.kill(1)
pool.flags = ("--fsync-delay", "600ms")
pool.start(1)
run("put", *pool.at, "--group", other, "k", "v", "--timeout", "60s")
caller, commit = Client(pool.at[1], timeout=120).group(group), Commit()
caller.commit(Commit().put("", "k", "v"))
for n in range(60):
    commit = commit.put("", f"k{n}", os.urandom(100_000))
move(group)
need(within(30, lambda: has("incoming"), 0), "nothing moves")
rounds = 4 if "control" in sys.argv else 10
seen = {seq()}
need(within(60, lambda: seen.add(seq()) or len(seen) > rounds, 0.01), "the move stands still")
need(not has("sealed"), "the seal came first")
caller.commit(commit)
need(within(90, lambda: has("sealed") or not has("incoming")), "there is no seal")
began = time.time()
run("get", *pool.at, "--group", group, "k", "--timeout", "90s")
pause = time.time() - began
verdict(pause < 12, f"a read waited {pause:.1f} s")
