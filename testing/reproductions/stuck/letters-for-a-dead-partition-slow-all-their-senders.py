"""The manual: "While one partition is down, only the requests for its groups wait" (clients.md).

Partition 1 is down. 60,000 users of partition 0 have each sent one letter to a user there, and then all is
quiet. Another group of partition 0 must commit about as fast as before. With `control` nothing is down.
"""

import bisect
import hashlib
import itertools
import statistics
import sys
import time

from pools import Caller, Pool

from rig import lines, need, run, verdict

from harness import usage

LETTERS = 60_000
pool = Pool(partitions=2, replicas=3, shards=64).form()
ranges = sorted((it["positions"][:12], it["partition"]) for it in run("ranges", *pool.at))


def users(partition: int, count: int, stem: str) -> list[str]:
    def is_there(name: str) -> bool:
        position = hashlib.sha256(name.encode()).hexdigest()[:12]
        return ranges[bisect.bisect(ranges, (position, 9)) - 1][1] == partition

    return list(
        itertools.islice(filter(is_there, (f"{stem}{n}" for n in itertools.count())), count)
    )


senders, receivers, [other] = users(0, LETTERS, "s"), users(1, LETTERS, "r"), users(0, 1, "other")
caller = Caller(*pool.at, "--group", other)


def watch() -> tuple[float, float]:
    """The mean wait of a commit in ms, and the cores that partition 0 takes."""

    def cpu() -> float:
        return sum(usage.cpu_seconds(pool.children[n].pid) for n in pool.nodes(0))

    waits, began, before = [], time.monotonic(), cpu()
    while time.monotonic() < began + 10:
        sent = time.monotonic()
        answer = caller.ask({"ops": [{"op": "add", "key": "n", "by": 1}]})
        need("seq" in answer, f"a commit failed: {answer}")
        waits.append(time.monotonic() - sent)
        time.sleep(0.1)
    return 1000 * statistics.mean(waits), (cpu() - before) / (time.monotonic() - began)


if "control" not in sys.argv:
    pool.kill(*pool.nodes(1))
time.sleep(8)
calm = watch()
unread = [{"op": "add", "key": "unread", "by": 1}]
letters = (
    {"group": a, "ops": [], "send": [{"group": b, "ops": unread}]}
    for a, b in zip(senders, receivers, strict=False)
)
run("apply", *pool.at, stdin=lines(letters))
time.sleep(40)
later = watch()
verdict(
    later[0] < 3 * calm[0] or later[1] < calm[1] + 0.3,  # Noise alone raises only the waits.
    "a healthy group's commits took {:.0f} ms and their partition {:.2f} cores, ".format(*later)
    + "against {:.0f} ms and {:.2f} before the letters".format(*calm),
)
