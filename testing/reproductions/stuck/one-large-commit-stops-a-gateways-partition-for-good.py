"""One caller's commit must not stop other tenants' commits, once it has had its answer.

Through a gateway, a backend sends one commit under an `id`, with a letter for each of 60,000 members.
It may be saved or invalid. Another group's small commit must then be saved within 75 s, which is over
twice the gateway's timeout. With `control` there are 20,000 members.
"""

import http.client
import json
import subprocess
import sys

from pools import Pool

from rig import call, endpoint, lines, need, next_line, spawn, verdict, within

pool = Pool(partitions=1).form()
gateway = spawn("gateway", *pool.at, "--listen", "127.0.0.1:0", stdout=subprocess.PIPE)
need(ready := next_line(gateway), "the gateway did not start")
small, heard = {"group": "acme", "ops": [{"op": "append", "prefix": "m/", "value": "hi"}]}, []


def send(request):
    connection = http.client.HTTPConnection(*endpoint(ready["addr"]), timeout=120)
    connection.request(
        "POST", "/v1/apply", json.dumps(request), {"Content-Type": "application/json"}
    )
    reply = connection.getresponse()
    heard.append((reply.status, json.load(reply).get("message")))
    return reply.status


need(send(small) == 200, "the first commit failed")
note = [{"op": "add", "lane": "unread", "key": "news", "by": 1}]
letters = [
    {"group": f"u{n}", "ops": note} for n in range(20_000 if "control" in sys.argv else 60_000)
]
large = send({"group": "news", "id": {"client": "api-7", "n": 1}, "ops": [], "send": letters})
heard.clear()
is_saved = within(75, lambda: send(small) == 200, 1)
need(
    call("apply", *pool.at, stdin=lines([small])).returncode == 0,
    "the partition itself takes no commit",
)
verdict(
    is_saved,
    f"the large one got {large}; the last of {len(heard)} later commits of another group got {heard[-1]}",
)
