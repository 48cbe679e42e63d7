"""A key is gone 100 ms after its deadline (timers.md). A condition must not pass on it later.

A workspace's messages expire together, and a one-time code a moment after them. Three seconds past
its deadline, a commit redeems the code with `if_value`. With `control` the messages are not due.
"""

import sys
import time

from pools import Pool

from rig import need, verdict
from shardroot import Client, Commit, Conflict, Refused

client = Client(Pool(partitions=1, replicas=3).form().at[1], timeout=120)
acme, due = client.group("acme"), time.monotonic() + 25
for part in range(50):
    commit, left = Commit(), due - time.monotonic()
    need(left > 3, "the timers were not set in time")
    for n in range(10_000):
        commit.put("c/9", f"m/{part}/{n}", "v", expire_after=left + 3600 * ("control" in sys.argv))
    acme.commit(commit)
life = due + 1 - time.monotonic()
acme.commit(Commit().put("codes", "ann", "4711", expire_after=life))
deadline = time.monotonic() + life  # At the latest.
time.sleep(life + 3)
late = time.monotonic() - deadline
try:
    acme.commit(Commit().if_value("codes", "ann", "4711").put("sessions", "ann", "open"))
except (Conflict, Refused) as error:
    verdict(True, f"the expired code is not taken: {error}")
verdict(False, f"a commit that began {late:.1f} s after the code's deadline redeemed it")
