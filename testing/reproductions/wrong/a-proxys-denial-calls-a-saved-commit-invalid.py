"""A proxy passes a commit on, and ends its stream with PERMISSION_DENIED in place of the answer, as
one does whose policy or token ends during a call. The commit is saved, so it must not be called
invalid or refused. With `control` the status is UNAUTHENTICATED.
"""

import socket
import sys
import threading
from contextlib import suppress

from rig import TMP, call, lines, need, parse, run, serve, verdict

DATA, HEADERS, END_STREAM_AND_HEADERS = 0, 1, 5
status = b"16" if "control" in sys.argv else b"7"
_, addr = serve(TMP / "s", "--shards", 4)
listener, ended = socket.create_server(("127.0.0.1", 0)), threading.Event()


def frames(source):
    while len(head := source.read(9)) == 9:
        yield head, source.read(int.from_bytes(head[:3]))


def upward(client, node, marked):
    source = client.makefile("rb")
    with suppress(OSError):
        node.sendall(source.read(24))
        for head, body in frames(source):
            if head[3] == DATA and b"counter" in body and not ended.is_set():
                marked.add(head[5:])
            node.sendall(head + body)


def downward(client, node, marked):
    with suppress(OSError):
        for head, body in frames(node.makefile("rb")):
            if head[3] == DATA and head[5:] in marked and not ended.is_set():
                ended.set()
                body = b"\0\x0bgrpc-status" + bytes([len(status)]) + status
                head = len(body).to_bytes(3) + bytes([HEADERS, END_STREAM_AND_HEADERS]) + head[5:]
            client.sendall(head + body)


def proxy():
    while True:
        ends = listener.accept()[0], socket.create_connection(addr.split(":")), set()
        for way in (upward, downward):
            threading.Thread(target=way, args=ends, daemon=True).start()


threading.Thread(target=proxy, daemon=True).start()
add = {"ops": [{"op": "add", "shard": 1, "key": "counter", "by": 1}]}
through = f"127.0.0.1:{listener.getsockname()[1]}"
[told] = parse(call("apply", "--addr", through, stdin=lines([add])).stdout)
need(ended.is_set(), "the proxy ended no stream")
need(run("get", "--addr", addr, "--shard", 1, "counter")[0]["value"] == "1", "it was not saved")
verdict(told.get("error") in (None, "unknown"), f"the saved commit's caller was told {told}")
