"""A gateway cuts off only a reader that "has taken nothing for 30 s".

A caller reads a snapshot of 16 MB at a steady 20 kB a second for 45 s, and then takes the rest at once.
It must get every key. With `control` it reads ten times as fast.
"""

import http.client
import subprocess
import sys
import time

from pools import Pool

from rig import endpoint, lines, next_line, run, spawn, verdict

KEYS, STEP = 60_000, 20_000 if "control" in sys.argv else 2_000
pool = Pool(partitions=1).form()
puts = [{"op": "put", "key": f"m/{n}", "value": "x" * 200} for n in range(KEYS)]
run("apply", *pool.at, stdin=lines([{"group": "acme", "ops": puts}]))
gateway = spawn("gateway", *pool.at, "--listen", "127.0.0.1:0", stdout=subprocess.PIPE)
connection = http.client.HTTPConnection(*endpoint(next_line(gateway)["addr"]), timeout=60)
connection.request("GET", "/v1/watch?group=acme&snapshot&no_follow")
response, body, until = connection.getresponse(), bytearray(), time.monotonic() + 45
try:
    while time.monotonic() < until:
        body += response.read(STEP)
        time.sleep(0.1)
    body += response.read()
except (OSError, http.client.HTTPException) as error:
    verdict(False, f"it was cut off with {type(error).__name__}")
keys = body.count(b'"key"')
verdict(keys == KEYS, f"it got {keys} of {KEYS} keys")
