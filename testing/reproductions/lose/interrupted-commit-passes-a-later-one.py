"""A Python commit that was interrupted never applies after a later one of its client.

Ctrl-C comes while a large commit is handed to the Rust client. Its condition fails, a later commit
is saved, and the node restarts before either reply has arrived. With `control` Ctrl-C comes later,
while the caller waits.
"""

import signal
import socket
import sys
import threading
import time
from contextlib import suppress

import shardroot
from rig import TMP, free_addrs, kill, need, serve, verdict

[addr] = free_addrs(1)
node, _ = serve(TMP / "store", "--shards", 8, listen=addr)
proxy, is_cut = socket.create_server(("127.0.0.1", 0)), threading.Event()


def carry(source: socket.socket, sink: socket.socket, is_reply: bool) -> None:
    with suppress(OSError):
        while data := source.recv(1 << 16):
            if not (is_reply and is_cut.is_set()):
                sink.sendall(data)
    with suppress(OSError):
        sink.shutdown(socket.SHUT_RDWR)


def accept() -> None:
    while near := proxy.accept()[0]:
        try:
            far = socket.create_connection(tuple(addr.split(":")))
        except OSError:
            near.close()
            continue
        for ends in (near, far, False), (far, near, True):
            threading.Thread(target=carry, args=ends, daemon=True).start()


def restart() -> None:
    kill(node)
    is_cut.clear()
    serve(TMP / "store", listen=addr)


threading.Thread(target=accept, daemon=True).start()
client = shardroot.Client(f"127.0.0.1:{proxy.getsockname()[1]}")
client.commit(shardroot.Commit().put(1, "other", ""))
first = shardroot.Commit().if_present(1, "k").put(1, "k", "interrupted")
for n in range(20_000):
    first.put(2, str(n), "")
time.sleep(0.2)
is_cut.set()
signal.signal(signal.SIGALRM, signal.default_int_handler)
with suppress(KeyboardInterrupt):
    signal.setitimer(signal.ITIMER_REAL, 0.3 if "control" in sys.argv else 0.001)
    client.commit(first)
    need(False, "the first commit was not interrupted")
threading.Timer(1, restart).start()
later = client.commit(shardroot.Commit().put(1, "k", "later"))
time.sleep(2)
found = client.get(1, "k")
verdict(found.value == b"later", f"the later commit has seq {later.seq}, and the key holds {found}")
