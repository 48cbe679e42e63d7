"""900 callers start a feed with `snapshot` through one gateway, as the Go and Java examples do, and
read it as fast as they can. The pool has one partition, and the group is so large that snapshots
outlast their turns. The gateway must stay within `--memory` plus 64 MiB. With `control` there are
20 feeds.
"""

import base64
import os
import resource
import selectors
import socket
import subprocess
import sys
import time
from contextlib import suppress

from pools import Pool

from rig import endpoint, lines, need, next_line, peak_mib, run, spawn, verdict

MEMORY_MIB, FEEDS = 256, 20 if "control" in sys.argv else 900
most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
need(most >= 4096, "it needs 4,096 descriptors")
resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
pool = Pool(partitions=1).form()
flags = (*pool.at, "--listen", "127.0.0.1:0", "--memory", f"{MEMORY_MIB}MiB")
gateway = spawn("gateway", *flags, stdout=subprocess.PIPE)
where = endpoint(next_line(gateway)["addr"])


def message(number):
    value = base64.b64encode(os.urandom(150)).decode()
    return {"op": "put", "lane": "c", "key": f"m/{number:020}", "value": value}


commits = (
    {"group": "acme", "ops": [*map(message, range(n, n + 5000))]} for n in range(0, 800_000, 5000)
)
run("apply", *pool.at, stdin=lines(commits))
feeds = selectors.DefaultSelector()
for _ in range(FEEDS):
    feed = socket.create_connection(where, timeout=60)
    feed.sendall(b"GET /v1/watch?group=acme&snapshot HTTP/1.1\r\nHost: localhost\r\n\r\n")
    feeds.register(feed, selectors.EVENT_READ)
until, taken = time.monotonic() + 60, 0  # By then all have had their turn.
while time.monotonic() < until and (taken <= 10 << 20 or peak_mib(gateway) <= MEMORY_MIB + 64):
    for ready, _ in feeds.select(0.1):
        data = b""
        with suppress(OSError):
            data = ready.fileobj.recv(1 << 20)
        taken += len(data)
        if not data:
            feeds.unregister(ready.fileobj)
need(taken > 10 << 20, "the feeds gave nothing")
peak = peak_mib(gateway)
verdict(
    peak <= MEMORY_MIB + 64,
    f"with --memory {MEMORY_MIB}MiB and {FEEDS} snapshots it took {peak} MiB",
)
