"""A group "stays in use while it moves", and a commit may have 100,000 operations.

A group has 100,000 keys with timers. While it moves, one commit deletes them. The
partitions must keep their leaders. With `control` the keys have no timers. With `short` the group's name is.
"""

import re
import sys
import time

from pools import Pool

from rig import TMP, call, lines, need, run, spawn, verdict, within

log = TMP / "nodes.log"
pool = Pool(replicas=3, stderr=log.open("w")).form()
name = "acme" if "short" in sys.argv else "é" * 32
group = *pool.at, "--group", name
put = {"op": "put", "value": ""} | ({} if "control" in sys.argv else {"expire_after": "1h"})
keys = [{"key": str(n)} for n in range(100_000)]
run(
    "apply",
    *group,
    stdin=lines(
        {"ops": [put | it for it in keys[n : n + 10_000]]} for n in range(0, 100_000, 10_000)
    ),
)
target = 1 - pool.locate(name)
run("cluster", "auto", *pool.at, "--move-rate", "50KB")
mover = spawn("cluster", "move", *group, "--to", target)
time.sleep(3)
run(
    "apply",
    *group,
    "--timeout",
    "60s",
    stdin=lines([{"ops": [{"op": "delete"} | it for it in keys]}]),
)
need(pool.locate(name) != target, "the move was too quick")
run("cluster", "auto", *pool.at, "--move-rate", "32MB")
since = log.stat().st_size
has_ended = within(75, lambda: f'"partition":{target}' in call("locate", *group).stdout, 1)
text = log.read_text()
print(text[-3000:], file=sys.stderr)
elections = len(re.findall("elected term", text[since:]))
# Release 0.6.0 still has the timers to copy, at the first rate, so only the elections are judged.
verdict(
    elections < 15, f"the move has{'' if has_ended else ' not'} ended, after {elections} elections"
)
