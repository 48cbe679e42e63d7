"""A feed must name a partition that is down, at each timeout. This follows all groups through a gateway
with `--timeout 3s`, and kills one of two partitions. With `control` it follows one group of that one.
"""

import http.client
import json
import subprocess
import sys
import time

from pools import Pool

from rig import endpoint, need, next_line, spawn, verdict

pool = Pool().form()
flags = (*pool.at, "--listen", "127.0.0.1:0", "--timeout", "3s")
where = endpoint(next_line(spawn("gateway", *flags, stdout=subprocess.PIPE))["addr"])
connection = http.client.HTTPConnection(*where, timeout=60)
connection.request(
    "GET", "/v1/watch?" + (f"group={pool.group_in(1)}" if "control" in sys.argv else "groups")
)
feed = map(json.loads, connection.getresponse())
need("cursor" in next(feed), "the feed did not start")
pool.kill(1)
until, cursors = time.monotonic() + 20, 0
for line in feed:
    if set(line) - {"caught_up"} != {"cursor"}:
        verdict("partition 1" in json.dumps(line), f"it said {line}")
    cursors += 1
    if time.monotonic() > until:
        break
verdict(False, f"in 20 s with half of all groups down, it gave {cursors} cursors and nothing else")
