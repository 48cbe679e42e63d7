"""feeds.md: "A partition that is down holds up only its own groups".

A group's move to partition 1 is cancelled just as it is sealed, so the group never leaves partition 0. It takes
a commit there. Partition 1 then dies. A consumer resumes from its cursor, and must get that commit within 20 s.
With `control` partition 1 lives.
"""

import sys
import time

from pools import Pool

from rig import call, need, run, spawn, verdict_now, within
from shardroot import Client, Commit, Unavailable

pool = Pool().form()
name = pool.group_in(0)
pool.kill(0)
pool.flags = (
    "--fsync-delay",
    "2s",
)  # So that the cancellation comes while the seal is being saved.
pool.start(0)
run("put", *pool.at, "--group", name, "--timeout", "90s", "k", "before")
cursor = next(Client(pool.at[1]).group(name).follow(None)).cursor


def tenure() -> int:
    return run("locate", "--addr", pool.addrs[0], "--group", name)[0]["tenure"]


first, move = tenure(), ("cluster", "move", "--addr", pool.addrs[1], "--group", name, "--to", 1)
spawn(*move)
time.sleep(1)
need(within(5, lambda: not call(*move, "--cancel").returncode), "the move was not cancelled")
need(within(30, lambda: tenure() > first) and pool.locate(name) == 0, "the range was not sealed")
time.sleep(5)
if "control" not in sys.argv:
    pool.kill(1)
group = Client(pool.addrs[0], timeout=20).group(name)
group.commit(Commit().put("", "k", "after"))
began, why = time.monotonic(), "it gave only empty batches"
try:
    for batch in group.follow(cursor):
        if batch.events:
            verdict_now(True, f"the commit came after {time.monotonic() - began:.1f} s")
        if time.monotonic() > began + 25:
            break
except Unavailable as error:
    why = str(error)
verdict_now(False, f"partition 0 serves the group, but its feed gave nothing in 20 s: {why}")
