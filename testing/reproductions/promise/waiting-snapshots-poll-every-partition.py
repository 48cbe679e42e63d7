"""gateway.md: snapshots beyond its number "wait their turn". feeds.md: "A slow consumer costs a node nothing".

600 callers start a feed with `snapshot` of one group through a gateway, and those that have a turn are slow to read.
The pool has 24 partitions. The nodes of the other 23 must stay about idle, and a small commit through that gateway
must stay quick. With `control` there are 10 callers, so none waits.
"""

import base64
import http.client
import json
import os
import socket
import statistics
import subprocess
import sys
import time
from pathlib import Path

from pools import Pool

from rig import endpoint, lines, need, next_line, run, spawn, verdict

PARTITIONS, FEEDS = 24, 10 if "control" in sys.argv else 600
pool = Pool(partitions=PARTITIONS).form()
flags = (*pool.at, "--listen", "127.0.0.1:0", "--memory", "256MiB")
gateway = spawn("gateway", *flags, stdout=subprocess.PIPE)
where, home = next_line(gateway)["addr"], pool.locate("acme")


def put(key):
    return {"op": "put", "key": key, "value": base64.b64encode(os.urandom(3000)).decode()}


commits = ({"group": "acme", "ops": [put(f"{n}/{m}") for m in range(100)]} for n in range(50))
run("apply", *pool.at, stdin=lines(commits))
feeds = [socket.create_connection(endpoint(where)) for _ in range(FEEDS)]
for feed in feeds:
    feed.sendall(b"GET /v1/watch?group=acme&snapshot HTTP/1.1\r\nHost: localhost\r\n\r\n")


def cores(children):
    fields = (Path(f"/proc/{it.pid}/stat").read_text().split()[13:15] for it in children)
    return sum(int(it) for pair in fields for it in pair) / os.sysconf("SC_CLK_TCK")


time.sleep(6)
others = [pool.children[n] for n in range(PARTITIONS) if n != home]
link, waits = http.client.HTTPConnection(where, timeout=60), []
before, began = (cores(others), cores([gateway])), time.monotonic()
while time.monotonic() < began + 8:
    sent, body = time.monotonic(), json.dumps({"group": "other", "ops": [put("k")]})
    link.request("POST", "/v1/apply", body, {"content-type": "application/json"})
    need(b"root" in link.getresponse().read(), "a commit failed")
    waits.append(time.monotonic() - sent)
    time.sleep(0.1)
took = time.monotonic() - began
nodes, own = (cores(others) - before[0]) / took, (cores([gateway]) - before[1]) / took
verdict(
    nodes < 0.6 and own < 0.5,
    f"the other partitions took {nodes:.2f} cores and the gateway {own:.2f}, "
    f"and a commit took {statistics.median(waits) * 1000:.0f} ms at the median",
)
