"""Known fault K39. A key is gone 100 ms after its deadline (timers.md), wherever one looks.

A workspace's messages expire together, and its last key, a one-time code, a moment after them. A
second past that deadline a get, both listings, a dump and a feed's snapshot begin together. Each may
wait, or fail. With `control` the group has only the code.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from pools import Pool

from rig import call, need, verdict
from shardroot import Client, Commit, Error

pool = Pool(partitions=1)
client = Client(pool.form().at[1], timeout=120)
acme, group, due = client.group("acme"), (*pool.at, "--group", "acme"), time.monotonic() + 30
last = due
for part in range(0 if "control" in sys.argv else 50):
    commit, left = Commit(), due - time.monotonic()
    need(left > 3, "the timers were not set in time")
    for n in range(10_000):
        commit.put("c/9", f"m/{part}/{n}", "v", expire_after=left)
    acme.commit(commit)
    last = max(last, time.monotonic() + left)
life = last + 0.2 - time.monotonic()
acme.commit(Commit().put("codes", "ann", "4711", expire_after=life))
deadline = time.monotonic() + life  # At the latest.
looks = {
    "get": lambda: '"4711"' in call("get", *group, "--lane", "codes", "ann").stdout,
    "groups": lambda: "acme" in str(list(client.groups(""))),
    "lanes": lambda: "codes" in str(list(acme.lanes("codes"))),
    "dump": lambda: '"4711"' in call("dump", *group).stdout,
    "snapshot": lambda: '"4711"' in call("watch", *group, "--snapshot", "--no-follow").stdout,
}


def shows(name: str) -> bool:
    began = time.monotonic()
    try:
        is_shown = looks[name]()
    except Error as error:
        is_shown = print(name, repr(error))
    print(f"{name}: {is_shown} after {time.monotonic() - began:.1f} s")
    return bool(is_shown)


need(all(map(shows, ("get", "groups", "lanes"))), "it does not show before its deadline")
time.sleep(max(0, deadline + 1 - time.monotonic()))
late = time.monotonic() - deadline
with ThreadPoolExecutor(len(looks)) as threads:
    shown = [name for name, it in zip(looks, threads.map(shows, looks), strict=True) if it]
verdict(
    not shown, f"{late:.1f} s after its deadline the code, or its lane or group, shows in {shown}"
)
