"""Letters arrive at 10,000 a second or more, from one sender and between all pairs of groups.

    letters.py [GROUPS...]

Four partitions have their first copies on one core, their second on another, and so on. With one
GROUPS, one group writes to another. With more, each letter has a random sender and receiver. The
time is from the first commit until the receivers' counters have every letter.
"""

import random
import sys
import time

from pinned import PinnedPool, on

from rig import TMP, lines, need, run, spawn, verdict, within

LETTERS = 50_000
GOAL = 10_000


def rate(pool: PinnedPool, count: int) -> float:
    if count == 1:
        senders, receivers = [pool.group_in(0, "from")], [pool.group_in(1, "to")]
    else:
        senders = receivers = [f"{count}-{n}" for n in range(count)]
    ops = [{"op": "append", "prefix": "m/", "value": "x" * 250}, {"op": "add", "key": "n", "by": 1}]
    letters = (
        {"group": random.choice(senders), "ops": [], "send": [{"group": to, "ops": ops}]}
        for to in random.choices(receivers, k=LETTERS)
    )
    (commits := TMP / "commits").write_text(lines(letters))
    gets = lines({"group": it, "get": {"key": "n"}} for it in receivers)

    def arrived() -> int:
        found = run("apply", *pool.at, stdin=gets)
        return sum(int(it["value"] or 0) for it in found)

    began = time.monotonic()
    sending = spawn("apply", *pool.at, stdin=commits.open("rb"), wrap=on(3))
    need(sending.wait() == 0, "a commit failed")
    within(30, lambda: arrived() >= LETTERS, 0.1)
    came = arrived()
    need(came <= LETTERS, f"{came} letters applied")
    return came / (time.monotonic() - began)


pool = PinnedPool(partitions=4)
pool.form()
rates = {count: round(rate(pool, int(count))) for count in sys.argv[1:] or ["1", "30", "1000"]}
verdict(min(rates.values()) >= GOAL, f"letters a second, by the number of groups: {rates}")
