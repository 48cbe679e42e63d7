"""A Python request should not wait for long after an outage of 1.5 s.

The node is paused for 19 s, and then serves the client for 18 s. Then a relay drops its connections
in silence, and for 1.5 s takes new ones without passing them on. With `control` there is no pause.
"""

import signal
import socket
import sys
import threading
import time
from contextlib import suppress

from rig import TMP, serve, verdict
from shardroot import Client, Commit, Error

node, addr = serve(TMP / "store", "--shards", 8)
front = socket.create_server(("127.0.0.1", 0))
era, back_at, held = 0, 0.0, []


def carry(source: socket.socket, sink: socket.socket, born: int) -> None:
    with suppress(OSError):
        while (data := source.recv(65536)) and born == era:
            sink.sendall(data)


def relay() -> None:
    while True:
        near, _ = front.accept()
        held.append(near)
        if time.monotonic() > back_at:
            held.append(far := socket.create_connection(("127.0.0.1", int(addr.split(":")[1]))))
            for ends in (near, far, era), (far, near, era):
                threading.Thread(target=carry, args=ends, daemon=True).start()


threading.Thread(target=relay, daemon=True).start()
client, commit = Client(f"127.0.0.1:{front.getsockname()[1]}"), Commit().put(0, "k", "v")
client.commit(commit)
if "control" not in sys.argv:
    node.send_signal(signal.SIGSTOP)
    threading.Timer(19, node.send_signal, [signal.SIGCONT]).start()
    client.commit(commit)
for _ in range(36):
    time.sleep(0.5)
    client.commit(commit)

start = time.monotonic()
era, back_at = 1, start + 1.5
try:
    client.commit(commit)
except Error as error:
    took = time.monotonic() - start
    verdict(False, f"{type(error).__name__} after {took:.0f} s, in an outage of 1.5 s")
took = time.monotonic() - start
verdict(took < 12, f"it was saved after {took:.0f} s, in an outage of 1.5 s")
