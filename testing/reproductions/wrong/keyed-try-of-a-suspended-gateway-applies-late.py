""" "No try applies late", and "a repeat within ten minutes applies nothing" (Q128, gateway.md).

A gateway's machine is suspended just as it sends a keyed commit: its packets are dropped for 70 s, and its process stands
still. The kernel sends the commit again about 105 s after it was made. A record has only a minute to spare, so the node
must have dropped that caller by then. This takes 2 minutes.
With `full` (12 minutes) that try is the repeat, at 9:50, of a commit that another gateway has saved, and the chat must have
the message once. With `control` nothing is suspended, and with `control` alone the try must apply at once.
"""

import isolation

isolation.isolate(network=True)

import http.client
import json
import signal
import subprocess
import sys
import time

from pools import Pool

from rig import endpoint, need, next_line, spawn, system, verdict

GID, is_full, is_control = 61001, "full" in sys.argv, "control" in sys.argv
system("ip", "link", "set", "lo", "up")
mark = (
    f"type filter hook output priority -10; tcp sport 7480 accept; meta skgid {GID} ct mark set 1;"
)
system("nft", f"table ip marks {{ chain out {{ {mark} }}; }}")
pool = Pool(partitions=1).form()
wraps = ("setpriv", "--regid", GID, "--clear-groups"), ()
gateways = [
    spawn(
        "gateway", *pool.at, "--listen", f"127.0.0.1:{7480 + n}", wrap=wrap, stdout=subprocess.PIPE
    )
    for n, wrap in enumerate(wraps)
]
suspended, sound = (endpoint(next_line(it)["addr"]) for it in gateways)


def send(where, key, request):
    connection = http.client.HTTPConnection(*where, timeout=60)
    headers = {"Content-Type": "application/json", "Idempotency-Key": key}
    connection.request("POST", "/v1/apply", json.dumps({"group": "acme", **request}), headers)
    return connection


def chat():
    page = json.load(send(sound, "read", {"scan": {"lane": "c"}}).getresponse())
    return [it["value"] for it in page["entries"]]


post = {"ops": [{"op": "append", "lane": "c", "prefix": "m/", "value": "hello"}]}
if is_full:
    need(send(sound, "one", post).getresponse().status == 200, "no first commit")
    time.sleep(590)
for n in range(5):
    warm = {"ops": [{"op": "put", "key": "k", "value": ""}]}
    need(send(suspended, f"warm{n}", warm).getresponse().status == 200, "no commit")
    time.sleep(0.3)
before = chat()
if not is_control:
    system(
        "nft", "table ip cut { chain in { type filter hook input priority 0; ct mark 1 drop; }; }"
    )
began, held = time.monotonic(), send(suspended, "one", post)
time.sleep(0.1)
if is_control:
    need(held.getresponse().status == 200, "no answer")
    before = ["hello"]
else:
    gateways[0].send_signal(signal.SIGSTOP)
    time.sleep(70)
    need(chat() == before, "the try was not held back")
    system("nft", "delete table ip cut")
while (after := chat()) == before and time.monotonic() < began + (5 if is_control else 125):
    time.sleep(0.5)
verdict(
    after == before,
    f"{time.monotonic() - began:.0f} s after the try was sent, the chat has gone from {before} to {after}",
)
