"""limits.md: a commit has 32 MiB, where "each key counts with its group's and lane's names, at up to three times their size".

A channel posts a message of 1,450 bytes to 20,000 members by letters. By that rule it has at most 31.2 of 33.5 million
bytes, so it must be saved. With `control` the message has 1,150.

The next two have the longest names. With `held`, 2,000 letters nearly fill a commit under a legal hold. With `many`,
65,000 small ones and their entries weigh more than a node's whole queue.
"""

import sys
import uuid

from pools import Pool

from rig import call, lines, parse, run, verdict

CASE = sys.argv[1] if sys.argv[1:] else ""
SIZES = {"control": (20_000, 1150), "held": (2000, 16_100), "many": (65_000, 1)}
count, size = SIZES.get(CASE, (20_000, 1450))


def name(n):
    if CASE in ("held", "many"):
        return f"{n:Z>64}"
    return str(uuid.uuid5(uuid.NAMESPACE_DNS, str(n)))


op = {"op": "put", "key": "m", "value": "x" * size}
send = [{"group": name(n), "ops": [op]} for n in range(count)]
pool = Pool(partitions=1).form()
if CASE == "held":
    run(
        "legal-hold",
        "set",
        *pool.at,
        "--group",
        name(-1),
        "--name",
        "case",
        "--no-wait",
        "--even-if-empty",
    )
text = lines([{"group": name(-1), "ops": [], "send": send}])
answer = parse(call("apply", *pool.at, stdin=text).stdout)[0]
verdict("seq" in answer, f"it got {answer}")
