"""A Python commit that ended as `Unknown` must never apply after a later one of its client.

A key holds "old". A relay loses a put of another value until it ends as `Unknown`. The client puts
"old" again with `skip_unchanged`, and gets a receipt. The node is killed and restarted, and a
new client finds out about the first put. With `control` there is no restart.
"""

import socket
import sys
import threading
from contextlib import suppress

from rig import TMP, free_addrs, kill, need, serve, verdict
from shardroot import Client, Commit, Refused, Unknown

[addr] = free_addrs(1)
node, _ = serve(TMP / "store", "--shards", 8, listen=addr)
front = socket.create_server(("127.0.0.1", 0))
mended = threading.Event()


def carry(source: socket.socket, sink: socket.socket) -> None:
    with suppress(OSError):
        while (data := source.recv(65536)) and (mended.is_set() or b"EARLIER" not in data):
            sink.sendall(data)
    for end in source, sink:
        with suppress(OSError):
            end.shutdown(socket.SHUT_RDWR)


def relay() -> None:
    while True:
        near, _ = front.accept()
        try:
            far = socket.create_connection(("127.0.0.1", int(addr.split(":")[1])))
        except OSError:
            near.close()
            continue
        for ends in (near, far), (far, near):
            threading.Thread(target=carry, args=ends, daemon=True).start()


threading.Thread(target=relay, daemon=True).start()
client = Client(f"127.0.0.1:{front.getsockname()[1]}", timeout=3)
client.commit(Commit().put(0, "k", "old"))
earlier, identity = Commit().put(0, "k", "EARLIER"), None
try:
    client.commit(earlier)
except Unknown as error:
    identity = error.identity
need(identity, "the first put got through")
mended.set()
client.commit(Commit(skip_unchanged=True).put(0, "k", "old"))
if "control" not in sys.argv:
    kill(node)
    serve(TMP / "store", listen=addr)
try:
    answer = f"a receipt with seq {Client(addr).commit(earlier, identity).seq}"
except Refused as error:
    answer = f"Refused({error.cause})"
value = client.get(0, "k").value.decode()
verdict(value == "old", f"finding out gave {answer}, and the key holds {value!r}")
