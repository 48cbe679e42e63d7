"""A Python commit must be saved when its node is back well within the timeout.

The client's connection dies in silence, as when an address moves to another machine. For 18 s new
connections are closed at once, and then they work. The timeout is the default 30 s. With `control`
the old connection is closed too.
"""

import socket
import sys
import threading
import time
from contextlib import suppress

from rig import TMP, serve, verdict
from shardroot import Client, Commit, Error

OUTAGE = 18
_, addr = serve(TMP / "store", "--shards", 8)
front = socket.create_server(("127.0.0.1", 0))
kept, dead, back_at = [], set(), 0.0


def carry(source: socket.socket, sink: socket.socket) -> None:
    with suppress(OSError):
        while (data := source.recv(65536)) and source not in dead:
            sink.sendall(data)


def relay() -> None:
    while True:
        near, _ = front.accept()
        if time.monotonic() < back_at:
            near.close()
            continue
        far = socket.create_connection(("127.0.0.1", int(addr.split(":")[1])))
        kept.extend((near, far))
        for ends in (near, far), (far, near):
            threading.Thread(target=carry, args=ends, daemon=True).start()


threading.Thread(target=relay, daemon=True).start()
client = Client(f"127.0.0.1:{front.getsockname()[1]}")
client.commit(Commit())
time.sleep(1.5)
start = time.monotonic()
back_at = start + OUTAGE
dead.update(kept)
for end in kept if "control" in sys.argv else ():
    end.shutdown(socket.SHUT_RDWR)
try:
    client.commit(Commit().put(0, "k", "v"))
    answer = "saved"
except Error as error:
    answer = type(error).__name__
verdict(
    answer == "saved",
    f"the node was back after {OUTAGE} s; the commit ended as {answer} after "
    f"{time.monotonic() - start:.1f} s",
)
