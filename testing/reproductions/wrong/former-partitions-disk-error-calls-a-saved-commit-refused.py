"""A commit that is `Refused` is not applied (P15), and a retry applies once (P19, P119, P181).

A commit with the caller's own identity is saved, and its group moves. The partition that it has left
then meets disk errors. The caller repeats the commit, on a client that last used the old route. The
answer must be the receipt, or `Unknown`. With `control` the disk works. Needs strace.
"""

import sys
import threading
import time
from contextlib import suppress

from pools import Pool

from rig import cleanup, verdict_now
from shardroot import Client, Commit, Error, Identity, Refused, Unknown

pool = Pool().form()
name, other = pool.group_in(1), pool.group_in(1, "other")
commit, identity = Commit().add("lane", "paid", 100), Identity("api-7", 12)
callers = [Client(pool.at[1], timeout=3).group(name) for _ in range(5)]
for caller in callers:
    caller.commit(commit, identity)
pool.move(name, 0)


def other_tenant() -> None:
    group = Client(pool.at[1]).group(other)
    while True:
        with suppress(Error):
            group.commit(Commit().put("lane", "k", "v"))


for _ in range(4):
    threading.Thread(target=other_tenant, daemon=True).start()
fault = "delay_enter=5000" + ":error=EIO" * ("control" not in sys.argv)
syncs = "-e", "trace=fdatasync,fsync", "-e", f"inject=fdatasync,fsync:{fault}"
cleanup.start(["strace", "-fqq", "-o/dev/null", *syncs, f"-p{pool.children[1].pid}"])
time.sleep(1)

refusals = []
for caller in callers:
    try:
        caller.commit(commit, identity)
    except Refused as error:
        refusals.append(error)
    except Unknown:
        pass
paid = Client(pool.addrs[0]).group(name).get("lane", "paid")
verdict_now(not refusals, f"{paid}; {len(refusals)} of 5 repeats were refused: {refusals[:1]}")
