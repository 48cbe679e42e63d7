"""A commit with an `Idempotency-Key` that has been answered with 200 must never apply afterwards.

It is the example's `mark_read`: a delete with `skip_unchanged`, here beside a put of the same title.
The first try sits in a paused gateway. The second, at another gateway, changes nothing and gets 200.
The caller then saves a new title and an unread message, and the first gateway wakes. With `control`
the commit has no `skip_unchanged`.
"""

import http.client
import json
import signal
import subprocess
import sys

from pools import Pool

from rig import endpoint, need, next_line, spawn, verdict

pool = Pool(partitions=1).form()
gateways = [
    spawn("gateway", *pool.at, "--listen", "127.0.0.1:0", stdout=subprocess.PIPE) for _ in "ab"
]
paused, sound = (endpoint(next_line(it)["addr"]) for it in gateways)


def send(where, key, **request):
    connection = http.client.HTTPConnection(*where, timeout=60)
    headers = {"Content-Type": "application/json", "Idempotency-Key": key}
    connection.request("POST", "/v1/apply", json.dumps({"group": "acme", **request}), headers)
    return connection


def answer(connection):
    reply = connection.getresponse()
    return reply.status, json.load(reply)


def title(text):
    return {"op": "put", "lane": "c/9", "key": "title", "value": text}


unread = {"lane": "u/bob", "key": "unread"}
need(answer(send(paused, "first", ops=[title("A")]))[0] == 200, "no first title")
request = {
    "ops": [title("A"), {"op": "delete", **unread}],
    "skip_unchanged": "control" not in sys.argv,
}
gateways[0].send_signal(signal.SIGSTOP)
early = send(paused, "repeated", **request)
status, told = answer(send(sound, "repeated", **request))
if status == 400:
    verdict(True, f"the commit is invalid: {told['message']}")
need(status == 200, f"the second try got {status}")
status, later = answer(send(sound, "later", ops=[title("B"), {"op": "add", **unread, "by": 1}]))
need(status == 200, f"the later commit got {status}")
gateways[0].send_signal(signal.SIGCONT)
_, late = answer(early)
reads = [{"get": {"lane": "c/9", "key": "title"}}, {"get": unread}]
found = [it["value"] for it in answer(send(sound, "read", reads=reads))[1]["results"]]
verdict(
    found == ["B", "1"],
    f"one key got seq {told['seq']} and then {late.get('seq')}; title B and 1 unread were saved at "
    f"seq {later['seq']}, and the store has {found}",
)
