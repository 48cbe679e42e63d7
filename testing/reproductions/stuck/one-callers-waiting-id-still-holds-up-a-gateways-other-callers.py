"""A commit that waits for its name "in a gateway holds up no other" (identities.md, Q146).

One caller numbers its commits with an `id`. It gives up on one for a dead partition, and sends its next, an
attachment of 2 MiB, to a healthy group. Other groups commit as usual. Another caller then commits to that
healthy group. With `flood` the first sends 70 of 1 MiB, and the other reads that group.
With `control` the first caller uses idempotency keys.
"""

import http.client
import json
import subprocess
import sys
import threading
import time
from contextlib import suppress

from pools import Pool

from rig import endpoint, need, next_line, spawn, verdict_now

pool = Pool().form()
healthy, lost = pool.group_in(0), pool.group_in(1)
others = [pool.group_in(0, it) for it in "xyz"]
pool.kill(1)
gateway = spawn(
    "gateway", "--addr", pool.addrs[0], "--listen", "127.0.0.1:0", stdout=subprocess.PIPE
)
where = endpoint(next_line(gateway)["addr"])


def post(request, wait, **headers):
    connection = http.client.HTTPConnection(*where, timeout=wait)
    with suppress(OSError):
        connection.request(
            "POST", "/v1/apply", json.dumps(request), {"Content-Type": "application/json"} | headers
        )
        return connection.getresponse().status


def message(group, value="hi"):
    return {"group": group, "ops": [{"op": "append", "prefix": "m/", "value": value}]}


def chatter():
    while True:
        for group in others:
            post(message(group), 5)
            time.sleep(0.05)


need(post(message(healthy), 60) == 200, "the healthy group does not serve")
threading.Thread(target=chatter, daemon=True).start()
large = (
    [message(healthy, "x" * (1 << 20))] * 70
    if "flood" in sys.argv
    else [message(healthy, "x" * (2 << 20))]
)
for number, commit in enumerate([message(lost), *large], 1):
    wait = 0.1 if len(large) > 1 and number > 1 else 1
    if "control" in sys.argv:
        post(commit, wait, **{"Idempotency-Key": f"api-7/{number}"})
    else:
        post(commit | {"id": {"client": "api-7", "n": number}}, wait)
began = time.monotonic()
status = post(
    {"group": healthy, "get": {"key": "k"}} if "flood" in sys.argv else message(healthy), 60
)
took = time.monotonic() - began
verdict_now(
    status == 200 and took < 5,
    f"another caller's request to the healthy group got {status} in {took:.1f} s",
)
