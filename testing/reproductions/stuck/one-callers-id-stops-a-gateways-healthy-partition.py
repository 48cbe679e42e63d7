"""While one partition is down, only the requests for its groups may wait.

One caller of a gateway numbers its commits with an `id`. It gives up on one for the dead partition after
a second, and sends its next to a healthy group. Another caller then reads that healthy group. With
`control` the first caller uses idempotency keys.
"""

import http.client
import json
import subprocess
import sys
import time
from contextlib import suppress

from pools import Pool

from rig import endpoint, need, next_line, spawn, verdict

pool = Pool().form()
healthy, lost = pool.group_in(0), pool.group_in(1)
pool.kill(1)
gateway = spawn(
    "gateway", "--addr", pool.addrs[0], "--listen", "127.0.0.1:0", stdout=subprocess.PIPE
)
where = endpoint(next_line(gateway)["addr"])


def post(request, wait, **headers):
    connection = http.client.HTTPConnection(*where, timeout=wait)
    connection.request(
        "POST", "/v1/apply", json.dumps(request), {"Content-Type": "application/json"} | headers
    )
    with suppress(TimeoutError):
        return connection.getresponse().status


read = {"group": healthy, "get": {"key": "k"}}
need(post(read, 60) == 200, "the healthy group does not serve")
for number, group in enumerate([lost, healthy], 1):
    commit = {"group": group, "ops": [{"op": "append", "prefix": "m/", "value": "hi"}]}
    if "control" in sys.argv:
        post(commit, 1, **{"Idempotency-Key": f"api-7/{number}"})
    else:
        post(commit | {"id": {"client": "api-7", "n": number}}, 1)
began = time.monotonic()
status = post(read, 60)
took = time.monotonic() - began
verdict(
    status == 200 and took < 5,
    f"another caller's read of the healthy partition got {status} in {took:.1f} s",
)
