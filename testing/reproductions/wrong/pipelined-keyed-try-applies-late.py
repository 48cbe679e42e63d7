""" "No try applies late", and "a repeat within ten minutes applies nothing" (Q128, gateway.md).

A caller pipelines requests on one HTTP/1.1 connection while a partition is down: 24 reads of that partition's group, and
then a keyed commit of a healthy one. The commit has no answer, so after 5 s the caller repeats it on another connection, and
gets 200. The first try waits in the gateway behind the reads, 30 s for each. It must not apply too. This takes 12 minutes.
With `control` there are only 2 reads ahead of it.
"""

import json
import socket
import subprocess
import sys
import time

from pools import Pool

from rig import endpoint, need, next_line, run, spawn, verdict

pool = Pool(partitions=2).form()
healthy, dead = pool.group_in(0), pool.group_in(1)
gateway = spawn("gateway", *pool.at, "--listen=127.0.0.1:0", stdout=subprocess.PIPE)
where = endpoint(next_line(gateway)["addr"])


def request(body, *headers):
    text = json.dumps(body)
    head = "POST /v1/apply HTTP/1.1", "Host: 127.0.0.1", "Content-Type: application/json", *headers
    return "\r\n".join([*head, f"Content-Length: {len(text)}", "", text]).encode()


def last_answer(connection):
    """Its last request has `Connection: close`."""
    text = b"".join(iter(lambda: connection.recv(1 << 16), b""))
    return json.loads(text.rsplit(b"\r\n\r\n", 1)[-1] or "{}")


post = {"group": healthy, "ops": [{"op": "append", "lane": "c", "prefix": "m/", "value": "hello"}]}
keyed = request(post, "Idempotency-Key: one", "Connection: close")
pool.kill(1)
first, began = socket.create_connection(where), time.monotonic()
read = request({"group": dead, "get": {"key": "k"}})
first.sendall(read * (2 if "control" in sys.argv else 24) + keyed)
time.sleep(5)
(second := socket.create_connection(where)).sendall(keyed)
need("root" in (repeat := last_answer(second)), f"the repeat got {repeat}")
late = last_answer(first)
page = run(
    "apply", "--addr", pool.addrs[0], stdin=json.dumps({"group": healthy, "scan": {"lane": "c"}})
)
chat = [it["value"] for it in page[0]["entries"]]
verdict(
    chat == ["hello"],
    f"the repeat got seq {repeat['seq']}, and after {time.monotonic() - began:.0f} s the first try got "
    f"{late.get('seq') or late.get('error')}; the chat has {chat}",
)
