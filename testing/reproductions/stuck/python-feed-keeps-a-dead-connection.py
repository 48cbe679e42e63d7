"""A Python feed must not stay on one dead connection while new ones work.

A relay stands before a healthy node. The connection on which the feed opens dies in silence as its
request goes out, as when a NAT or a balancer loses it. Every other connection works. With
`handshake` it is dead from the start, as one that a balancer gives to a hung machine. With
`control` none dies.
"""

import select
import socket
import sys
import threading
import time
from contextlib import suppress

from rig import TMP, serve, verdict
from shardroot import Client, Commit, Unavailable

_, addr = serve(TMP / "store", "--shards", 8)
front = socket.create_server(("127.0.0.1", 0))
is_next_doomed, kept = False, []
EARLY = "handshake" in sys.argv


def carry(source: socket.socket, sink: socket.socket) -> None:
    with suppress(OSError):
        while data := source.recv(65536):
            sink.sendall(data)
        sink.shutdown(socket.SHUT_RDWR)


def relay() -> None:
    global is_next_doomed
    while True:
        near, _ = front.accept()
        far = socket.create_connection(("127.0.0.1", int(addr.split(":")[1])))
        is_doomed, is_next_doomed = is_next_doomed, False
        kept.append((near, far))
        if is_doomed:
            threading.Thread(target=doomed, args=(near, far), daemon=True).start()
            continue
        for ends in (near, far), (far, near):
            threading.Thread(target=carry, args=ends, daemon=True).start()


def doomed(near: socket.socket, far: socket.socket) -> None:
    """Carries both ways until the feed's request, and then nothing, and closes nothing."""
    while not EARLY:
        for source in select.select([near, far], [], [])[0]:
            if not (data := source.recv(65536)) or b"Store/Watch" in data:
                return
            (far if source is near else near).sendall(data)


threading.Thread(target=relay, daemon=True).start()
client = Client(f"127.0.0.1:{front.getsockname()[1]}")
client.commit(Commit().put(0, "k", "v"))
before, is_next_doomed = len(kept), "control" not in sys.argv
start = time.monotonic()
try:
    next(client.watch(0))
    answer = "opened"
except Unavailable:
    answer = "raised Unavailable"
took = time.monotonic() - start
verdict(
    answer == "opened" and took < 15,
    f"the feed {answer} after {took:.1f} s, and the client made {len(kept) - before} connections",
)
