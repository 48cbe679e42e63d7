"""A Python client must keep a connection that works, though a request takes over a second on it.

A relay gives a healthy node, with TLS, a round trip of 2 s. Nothing fails. Four threads share a
client with the default timeout, and each commits for 70 s. No commit should run out of time. With
`control` the round trip is 0.8 s.
"""

import os
import queue
import socket
import sys
import threading
import time
from contextlib import suppress

from rig import TMP, run, serve, verdict_now
from shardroot import Client, Commit, Error, Tls

TRIP = 0.8 if "control" in sys.argv else float(os.environ.get("TRIP", 2))
run("certs", "--dir", TMP, "--hosts", "127.0.0.1")
tls = "--tls-ca", TMP / "ca.pem", "--tls-cert", TMP / "peer.pem", "--tls-key", TMP / "peer.key"
_, addr = serve(TMP / "store", "--shards", 8, *tls)
front, dialled, saved, failed = socket.create_server(("127.0.0.1", 0)), [], [], []


def start(work, *args) -> threading.Thread:
    (thread := threading.Thread(target=work, args=args, daemon=True)).start()
    return thread


def take(source: socket.socket, line: queue.Queue) -> None:
    with suppress(OSError):
        while data := source.recv(65536):
            line.put((time.monotonic() + TRIP / 2, data))
    line.put((0, b""))


def give(sink: socket.socket, line: queue.Queue) -> None:
    with suppress(OSError):
        for due, data in iter(line.get, (0, b"")):
            time.sleep(max(0, due - time.monotonic()))
            sink.sendall(data)
        sink.shutdown(socket.SHUT_RDWR)


def relay() -> None:
    with suppress(OSError):
        while True:
            dialled.append(near := front.accept()[0])
            far = socket.create_connection(("127.0.0.1", int(addr.split(":")[1])))
            for source, sink in (near, far), (far, near):
                sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                start(take, source, line := queue.Queue())
                start(give, sink, line)


def commit(after: float) -> None:
    time.sleep(after)
    while (began := time.monotonic()) < until:
        try:
            client.commit(Commit().add(0, "n", 1))
            saved.append(time.monotonic() - began)
        except Error as error:
            failed.append(type(error).__name__)


start(relay)
files = Tls(TMP / "ca.pem", TMP / "write.pem", TMP / "write.key")
client, until = Client(f"127.0.0.1:{front.getsockname()[1]}", tls=files), time.monotonic() + 70
for thread in [start(commit, 0.3 * n) for n in range(int(os.environ.get("THREADS", 4)))]:
    thread.join()
verdict_now(
    not failed,
    f"{len(saved)} commits were saved, the slowest in {max(saved, default=0):.0f} s, and "
    f"{len(failed)} failed {sorted(set(failed))}, on {len(dialled)} connections",
)
