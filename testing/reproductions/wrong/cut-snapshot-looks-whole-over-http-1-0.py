"""A feed that is cut short must not look whole, also over HTTP/1.0, which nginx speaks to its backends.

A gateway is killed while it gives a snapshot with `no_follow`. Its caller must get an error, or every
key. With `control` the caller speaks HTTP/1.1.
"""

import http.client
import socket
import subprocess
import sys

from pools import Pool

from rig import endpoint, kill, lines, need, next_line, run, spawn, verdict

KEYS = 100_000
pool = Pool(partitions=1).form()
puts = [{"op": "put", "key": f"m/{n}", "value": "x" * 200} for n in range(KEYS)]
run("apply", *pool.at, stdin=lines([{"group": "acme", "ops": puts}]))
gateway = spawn("gateway", *pool.at, "--listen", "127.0.0.1:0", stdout=subprocess.PIPE)
raw = socket.create_connection(endpoint(next_line(gateway)["addr"]), timeout=60)
version = "1.1" if "control" in sys.argv else "1.0"
request = f"GET /v1/watch?group=acme&snapshot&no_follow HTTP/{version}\r\nHost: localhost\r\n\r\n"
raw.sendall(request.encode())
response = http.client.HTTPResponse(raw)
response.begin()
need(response.status == 200, f"the feed gave status {response.status}")
body = response.read(100_000)
kill(gateway)
try:
    keys = (body + response.read()).count(b'"key"')
except (OSError, http.client.HTTPException) as error:
    verdict(True, f"the caller got {type(error).__name__}")
verdict(keys == KEYS, f"it ended with no error, and {keys} of {KEYS} keys")
