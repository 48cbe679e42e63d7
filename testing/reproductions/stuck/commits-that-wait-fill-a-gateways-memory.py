"""The manual says: "While one partition is down, only the requests for its groups wait" (clients.md, Q146).

A service sends commits of 1 MiB for a dead partition to a gateway of 128 MiB, and gives each up. Another caller
then sends one to a healthy group. With `named` the gateway has its default memory, and the service numbers its
commits and sends as many to that healthy group. With `control` the partition lives.
"""

import http.client
import json
import subprocess
import sys
import time
from contextlib import closing, suppress

from pools import Pool

from rig import endpoint, need, next_line, spawn, verdict_now

is_named = "named" in sys.argv
pool = Pool().form()
healthy, lost = pool.group_in(0), pool.group_in(1)
flags = () if is_named else ("--memory", "128MiB")
gateway = spawn("gateway", *pool.at, "--listen", "127.0.0.1:0", *flags, stdout=subprocess.PIPE)
where = endpoint(next_line(gateway)["addr"])
if "control" not in sys.argv:
    pool.kill(1)


def post(group, wait, **fields):
    request = {"group": group, "ops": [{"op": "put", "key": "k", "value": "x" * (1 << 20)}]}
    with closing(http.client.HTTPConnection(*where, timeout=60)) as line, suppress(OSError):
        headers = {"Content-Type": "application/json"}
        line.request("POST", "/v1/apply", json.dumps(request | fields), headers)
        line.sock.settimeout(wait)
        return line.getresponse().status


need(post(healthy, 60) == 200, "the healthy group does not serve")
for number, group in enumerate([lost] * 70 + [healthy] * 70 * is_named, 1):
    post(group, 0.05, **({"id": {"client": "api-7", "n": number}} if is_named else {}))
time.sleep(3)
status = post(healthy, 60)
verdict_now(status == 200, f"another caller's commit to the healthy group got {status}")
