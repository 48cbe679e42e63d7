"""100 feeds through one gateway are each sent a few commits of 3 MB, and read nothing. It must stay
within `--memory` plus 64 MiB. With `control` there are 4 feeds.
"""

import base64
import os
import socket
import subprocess
import sys

from rig import (
    TMP,
    endpoint,
    lines,
    need,
    next_line,
    peak_mib,
    put,
    run,
    serve,
    spawn,
    verdict,
    within,
)

MEMORY_MIB, FEEDS = 64, 4 if "control" in sys.argv else 100
_, addr = serve(TMP / "store", "--shards", 8)
flags = ("--addr", addr, "--listen", "127.0.0.1:0", "--memory", f"{MEMORY_MIB}MiB")
gateway = spawn("gateway", *flags, stdout=subprocess.PIPE)
where = endpoint(next_line(gateway)["addr"])
run("put", "--addr", addr, "--shard", 0, "k", "v")
feeds = [socket.create_connection(where, timeout=60) for _ in range(FEEDS)]
for feed in feeds:
    feed.sendall(b"GET /v1/watch?from=0 HTTP/1.1\r\nHost: localhost\r\n\r\n")
    need(feed.recv(12) == b"HTTP/1.1 200", "a feed did not start")
idle, value = peak_mib(gateway), base64.b64encode(os.urandom(2_250_000)).decode()
run("apply", "--addr", addr, stdin=lines([{"ops": [put(1, "k", value)]}] * 6))
is_over = within(15, lambda: peak_mib(gateway) > MEMORY_MIB + 64)
verdict(not is_over, f"it took {idle} MiB before the commits, and then {peak_mib(gateway)}")
