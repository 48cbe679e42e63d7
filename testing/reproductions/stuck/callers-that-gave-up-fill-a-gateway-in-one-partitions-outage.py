"""The manual says: "While one partition is down, only the requests for its groups wait" (clients.md, Q146).

One of two partitions is dead. A service asks a gateway with the default settings for 1,500 keys of it a second,
gives each up after half a second, and closes its connection. So it never has more than 750 open. Another
caller reads a healthy group meanwhile, on new connections. With `small` the gateway has 64 MiB and the rate is
100. With `control` the partition lives.
"""

import collections
import http.client
import json
import resource
import socket
import subprocess
import sys
import threading
import time

from pools import Pool

from rig import endpoint, need, next_line, spawn, verdict

most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
need(most >= 16384, "too few descriptors")
resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
rate, flags = (100, ("--memory", "64MiB")) if "small" in sys.argv else (1500, ())
pool = Pool().form()
healthy, lost = pool.group_in(0), pool.group_in(1)
gateway = spawn("gateway", *pool.at, "--listen", "127.0.0.1:0", *flags, stdout=subprocess.PIPE)
where = endpoint(next_line(gateway)["addr"])
if "control" not in sys.argv:
    pool.kill(1)
body = json.dumps({"group": lost, "get": {"key": "k"}})
head = "POST /v1/apply HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\n"
request = f"{head}Content-Length: {len(body)}\r\n\r\n{body}".encode()


def impatient():
    waiting, began = collections.deque(), time.monotonic()
    for n in range(15 * rate):
        time.sleep(max(0, began + n / rate - time.monotonic()))
        while waiting and waiting[0][0] < time.monotonic():
            waiting.popleft()[1].close()
        line = socket.create_connection(where, source_address=(f"127.0.1.{n % 200 + 1}", 0))
        line.sendall(request)
        waiting.append((time.monotonic() + 0.5, line))


def read():
    connection = http.client.HTTPConnection(*where, timeout=5)
    try:
        ask = json.dumps({"group": healthy, "get": {"key": "k"}})
        connection.request("POST", "/v1/apply", ask, {"Content-Type": "application/json"})
        return connection.getresponse().status
    except OSError as error:
        return type(error).__name__


need(read() == 200, "the healthy group does not serve")
(thread := threading.Thread(target=impatient, daemon=True)).start()
heard = collections.Counter()
while thread.is_alive():
    heard[read()] += 1
    time.sleep(0.05)
need(heard.total() > 100, f"the load ended early: {heard}")
verdict(set(heard) == {200}, f"reads of the healthy partition got {dict(heard)}")
