"""After a commit that is too large for its link and timeout, the Rust client must commit again.

A proxy carries 500 kB a second toward the node, so the commit's 8 MB need 16 s. With `control` it
has 0.5 MB.
"""

import socket
import subprocess
import sys
import threading
import time
from contextlib import suppress

from rig import TMP, lines, next_line, put, serve, spawn, verdict, within

RATE, WAIT = 500_000, 35
_, addr = serve(TMP / "store", "--shards", 8)
front = socket.create_server(("127.0.0.1", 0))
link, carried, connections = threading.Lock(), 0, 0


def carry(source: socket.socket, sink: socket.socket, is_slow: bool) -> None:
    global carried
    with suppress(OSError):
        while data := source.recv(8192):
            if is_slow:
                with link:
                    time.sleep(len(data) / RATE)
                    carried += len(data)
            sink.sendall(data)
    with suppress(OSError):
        sink.shutdown(socket.SHUT_RDWR)


def accept() -> None:
    global connections
    while True:
        near, far = (
            front.accept()[0],
            socket.create_connection(("127.0.0.1", int(addr.split(":")[1]))),
        )
        connections += 1
        threading.Thread(target=carry, args=(near, far, True), daemon=True).start()
        threading.Thread(target=carry, args=(far, near, False), daemon=True).start()


threading.Thread(target=accept, daemon=True).start()
apply = spawn(
    "apply",
    "--addr",
    f"127.0.0.1:{front.getsockname()[1]}",
    "--timeout",
    "5s",
    stdin=subprocess.PIPE,
    stdout=subprocess.PIPE,
)
results = []


def is_saved(value: str) -> bool:
    apply.stdin.write(lines([{"ops": [put(0, "k", value)]}]).encode())
    apply.stdin.flush()
    results.append(next_line(apply))
    return "seq" in results[-1]


start = time.monotonic()
is_saved("x" * (500_000 if "control" in sys.argv else 8_000_000))
saved = within(WAIT, lambda: is_saved("small"))
verdict(
    saved,
    f"small commit saved: {saved}, after {time.monotonic() - start:.0f} s, {len(results) - 1} tries, {connections} connections and "
    f"{carried / 1e6:.1f} MB; last: {results[-1]}",
)
