"""One caller's read must not decide how another tenant's ends. `invalid` says that a request is wrong.

Through a gateway, one caller asks for 100,000 keys, each in a lane with a long name. It may be answered or
invalid. Meanwhile eight callers get one key of another group. Each must have its value. With `control` the
large read has 50,000 keys.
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


def look():
    connection = connect()
    while not ended.is_set():
        heard.append(send(connection, {"group": "acme", "get": {"key": "k"}}))


need(
    send(connect(), {"group": "acme", "ops": [{"op": "put", "key": "k", "value": "v"}]})[0] == 200,
    "no put",
)
threads = [threading.Thread(target=look) for _ in range(8)]
for thread in threads:
    thread.start()
need(within(60, lambda: len(heard) > 100), "the small reads do not go on")
count = 50_000 if "control" in sys.argv else 100_000
reads = [{"get": {"lane": f"{n:0250}", "key": "k" * 200}} for n in range(count)]
status, result = send(connect(), {"group": "news", "reads": reads})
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
