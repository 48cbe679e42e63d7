"""While name lookups are slow, a Python client must still open a feed within its timeout.

The node is known by a name, and the name server begins to take 3.5 s for each answer. With
`control` it stays quick. It needs root and iproute2, and runs in network and mount namespaces of
its own.
"""

import sys

from isolation import isolate

isolate(network=True)
import socket
import threading
import time

from rig import TMP, serve, system, verdict

system("ip", "link", "set", "lo", "up")
(TMP / "resolv.conf").write_text("nameserver 127.0.0.1\n")
system("mount", "--bind", TMP / "resolv.conf", "/etc/resolv.conf")
names, delay, lookups = socket.socket(type=socket.SOCK_DGRAM), 0.0, 0
names.bind(("127.0.0.1", 53))


def answer() -> None:
    global lookups
    while True:
        query, caller = names.recvfrom(512)
        question = query[12 : query.index(0, 12) + 5]
        is_a = question[-4:-2] == b"\0\1"
        lookups += is_a
        reply = (
            query[:2]
            + b"\x81\x80\0\1\0"
            + bytes([is_a])
            + bytes(4)
            + question
            + b"\xc0\x0c\0\1\0\1\0\0\0\0\0\4\x7f\0\0\1" * is_a
        )
        timer = threading.Timer(delay, names.sendto, (reply, caller))
        timer.daemon = True
        timer.start()


threading.Thread(target=answer, daemon=True).start()

import shardroot
from shardroot import Client, Commit

node, addr = serve(TMP / "store", "--shards", 8, listen="127.0.0.1:7400")
client = Client("node.test:7400")
client.commit(Commit().put(0, "k", "v"))
delay, start = 0 if "control" in sys.argv else 3.5, time.monotonic()
try:
    outcome = next(client.watch(0)) and "opened"
except shardroot.Unavailable:
    outcome = "was Unavailable"
took = time.monotonic() - start
verdict(outcome == "opened", f"the feed {outcome} after {took:.0f} s and {lookups} lookups")
