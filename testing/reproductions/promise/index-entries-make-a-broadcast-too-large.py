"""limits.md: a commit has 32 MiB, where "each key counts with its group's and lane's names, at up to three times their size".

A channel posts a message of 1,450 bytes to 20,000 members by letters. By that rule it has at most 31.2 of 33.5 million
bytes, so it must be saved. With `control` the message has 1,150.
"""

import sys
import uuid

from pools import Pool

from rig import call, lines, parse, verdict


def name(n):
    return str(uuid.uuid5(uuid.NAMESPACE_DNS, str(n)))


op = {"op": "put", "key": "m", "value": "x" * (1150 if "control" in sys.argv else 1450)}
send = [{"group": name(n), "ops": [op]} for n in range(20_000)]
pool = Pool(partitions=1).form()
text = lines([{"group": name(-1), "ops": [], "send": send}])
answer = parse(call("apply", *pool.at, stdin=text).stdout)[0]
verdict("seq" in answer, f"it got {answer}")
