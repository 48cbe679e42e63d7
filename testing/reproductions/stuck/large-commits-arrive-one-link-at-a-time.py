"""limits.md: "Messages over 16 KiB being received" have 120 MiB.

Three clients each send commits of 30 MB over a link of their own, of 5 MB a second, to an idle node with 256 MiB.
A near client's commit of 3 MB must be saved within 3 s. With `control` the links have 3 MB a second, and so are slower.
"""

import os
import socket
import sys
import threading
import time
from contextlib import suppress

from rig import TMP, endpoint, serve, verdict_now
from shardroot import Client, Commit, Error

RATE, SENDERS = 3e6 if "control" in sys.argv else 5e6, int(os.environ.get("SENDERS", 3))
_, addr = serve(TMP / "store", "--shards", 4, "--memory", "256MiB")
listener, value = socket.create_server(("127.0.0.1", 0)), os.urandom(7_500_000)


def start(work, *args):
    threading.Thread(target=work, args=args, daemon=True).start()


def pump(source, sink, rate):
    due = time.monotonic()
    with suppress(OSError):
        while data := source.recv(1 << 17):
            sink.sendall(data)
            due = max(due + len(data) / rate, time.monotonic() - 0.05)
            time.sleep(max(0, due - time.monotonic()))


def link():
    with suppress(OSError):
        while True:
            caller, node = listener.accept()[0], socket.create_connection(endpoint(addr))
            start(pump, caller, node, RATE)
            start(pump, node, caller, 1e12)


def send():
    client = Client(f"127.0.0.1:{listener.getsockname()[1]}")
    while True:
        with suppress(Error):
            client.commit(
                Commit().put(1, "a", value).put(1, "b", value).put(1, "c", value).put(1, "d", value)
            )


start(link)
for _ in range(SENDERS):
    start(send)
time.sleep(3)
began = time.monotonic()
Client(addr, timeout=60).commit(Commit().put(2, "k", value[:3_000_000]))
took = time.monotonic() - began
verdict_now(
    took < 3,
    f"beside {SENDERS} senders at {RATE / 1e6:.0f} MB a second, the near commit took {took:.1f} s",
)
