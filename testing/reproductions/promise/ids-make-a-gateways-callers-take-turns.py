"""48 callers of one gateway each send chat commits, an `append` and an `add`, under an `id` of their own.
One more has an idempotency key, and a group of its own. With syncs of 20 ms, its commits must take
under 400 ms at the median. With `control` all have keys.
"""

import http.client
import json
import statistics
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from pools import Pool

from rig import endpoint, need, next_line, spawn, verdict

pool = Pool("--fsync-delay", "20ms", partitions=1).form()
gateway = spawn("gateway", *pool.at, "--listen", "127.0.0.1:0", stdout=subprocess.PIPE)
where, until = endpoint(next_line(gateway)["addr"]), time.monotonic() + 10
OPS = [{"op": "append", "prefix": "m/", "value": "hi"}, {"op": "add", "key": "unread", "by": 1}]


def post(caller):
    """Gives each commit's wait."""
    connection, waits = http.client.HTTPConnection(*where, timeout=60), []
    while (began := time.monotonic()) < until:
        request, headers = {"group": f"g{caller}", "ops": OPS}, {"Content-Type": "application/json"}
        if caller == 0 or "control" in sys.argv:
            headers["Idempotency-Key"] = str(len(waits))
        else:
            request["id"] = {"client": f"api-{caller}", "n": len(waits) + 1}
        connection.request("POST", "/v1/apply", json.dumps(request), headers)
        need("seq" in json.load(connection.getresponse()), "a commit failed")
        waits.append(time.monotonic() - began)
    return waits


with ThreadPoolExecutor(49) as threads:
    waits = list(threads.map(post, range(49)))
median = statistics.median(waits[0])
verdict(
    median < 0.4,
    f"all saved {sum(map(len, waits))} commits in 10 s, and the keyed caller's median was {median:.2f} s",
)
