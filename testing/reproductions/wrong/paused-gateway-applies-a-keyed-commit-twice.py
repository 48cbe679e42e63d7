"""A caller sends a keyed commit to a gateway that is paused, and a second later to another, which saves
it. It sends nothing more. The first gateway wakes after 11.5 minutes, and must not apply it again. Nor
may a try apply whose caller was told `conflict`. With `control` it wakes after 5 seconds.

This takes 12 minutes, since a key's record lasts for eleven.
"""

import http.client
import json
import signal
import subprocess
import sys
import time
from contextlib import suppress

from pools import Pool

from rig import endpoint, need, next_line, spawn, verdict

pool = Pool(partitions=1).form()
gateways = [
    spawn("gateway", *pool.at, "--listen", "127.0.0.1:0", stdout=subprocess.PIPE) for _ in "ab"
]
paused, sound = (endpoint(next_line(it)["addr"]) for it in gateways)


def send(where, key, request):
    connection = http.client.HTTPConnection(*where, timeout=60)
    headers = {"Content-Type": "application/json", "Idempotency-Key": key}
    connection.request("POST", "/v1/apply", json.dumps({"group": "acme", **request}), headers)
    return connection


def post(text):
    return {"ops": [{"op": "append", "lane": "c", "prefix": "m/", "value": text}]}


def status(*request):
    return send(*request).getresponse().status


need(status(paused, "warm", {"ops": [{"op": "put", "key": "k", "value": ""}]}) == 200, "no commit")
requests = {
    "one": post("saved"),
    "two": post("in conflict") | {"if": [{"key": "door", "absent": False}]},
}
gateways[0].send_signal(signal.SIGSTOP)
# Their connections stay open, as a load balancer's may.
early = [send(paused, *it) for it in requests.items()]
time.sleep(1)
told = [status(sound, *it) for it in requests.items()]
need(told == [200, 409], f"the second tries got {told}")
need(status(sound, "open", {"ops": [{"op": "put", "key": "door", "value": ""}]}) == 200, "no door")
time.sleep(5 if "control" in sys.argv else 690)
gateways[0].send_signal(signal.SIGCONT)
for it in early:
    with suppress(OSError, http.client.HTTPException):
        it.getresponse()
page = json.load(send(sound, "read", {"scan": {"lane": "c"}}).getresponse())
texts = sorted(it["value"] for it in page["entries"])
verdict(texts == ["saved"], f"the callers were told {told}, and the chat has {texts}")
