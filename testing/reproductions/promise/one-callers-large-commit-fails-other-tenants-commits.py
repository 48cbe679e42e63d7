"""One caller's commit must not decide how another tenant's ends.

Through a gateway, a backend sends one commit with a letter for each of 60,000 members. It is under the
limits of 32 MiB and 100,000 operations, and may be saved or invalid. Meanwhile eight callers send
small commits to another group. Each must be saved. With `control` there are 20,000 members.
"""

import collections
import http.client
import json
import subprocess
import sys
import threading
import time

from pools import Pool

from rig import endpoint, need, next_line, spawn, verdict, within

pool = Pool(partitions=1).form()
gateway = spawn("gateway", *pool.at, "--listen", "127.0.0.1:0", stdout=subprocess.PIPE)
need(ready := next_line(gateway), "the gateway did not start")
heard, ended = [], threading.Event()


def connect():
    return http.client.HTTPConnection(*endpoint(ready["addr"]), timeout=120)


def send(connection, request):
    connection.request(
        "POST", "/v1/apply", json.dumps(request).encode(), {"Content-Type": "application/json"}
    )
    reply = connection.getresponse()
    return reply.status, json.load(reply)


def chat():
    connection = connect()
    while not ended.is_set():
        heard.append(
            send(
                connection,
                {"group": "acme", "ops": [{"op": "append", "prefix": "m/", "value": "hi"}]},
            )
        )


threads = [threading.Thread(target=chat) for _ in range(8)]
for thread in threads:
    thread.start()
need(within(60, lambda: len(heard) > 100), "the small commits do not go on")
note = [{"op": "add", "lane": "unread", "key": "news", "by": 1}]
letters = [
    {"group": f"u{n}", "ops": note} for n in range(20_000 if "control" in sys.argv else 60_000)
]
status, result = send(connect(), {"group": "news", "ops": [], "send": letters})
time.sleep(1)
ended.set()
for thread in threads:
    thread.join()
failed = [it for it in heard if it[0] != 200]
counts = dict(collections.Counter(f"{code} {it['error']}" for code, it in failed))
verdict(
    not failed,
    f"the large one got {status} {result.get('error')}; of {len(heard)} others these failed: {counts} {failed[:1]}",
)
