"""A client's commits should apply in the order that they were made, or not at all: also one that
ran out of time in the network.

`apply` uses one Rust client. Its commits here have identities with different client names, which
clients.md allows. The network delays one connection. The first commit ends as unknown, the second
is saved over a new connection, and then the delayed bytes arrive.
"""

import socket
import subprocess
import threading
import time
from contextlib import suppress

from rig import TMP, Json, lines, need, next_line, put, run, serve, spawn, verdict, within

_, addr = serve(TMP / "store", "--shards", 8)
listener = socket.create_server(("127.0.0.1", 0))
flowing, gates = threading.Event(), []
flowing.set()


def carry(source: socket.socket, sink: socket.socket, gate: threading.Event) -> None:
    with suppress(OSError):
        while data := source.recv(1 << 16):
            gate.wait()
            sink.sendall(data)
            time.sleep(0.005)


def relay() -> None:
    while True:
        client, _ = listener.accept()
        node, gate = (
            socket.create_connection(("127.0.0.1", int(addr.split(":")[1]))),
            threading.Event(),
        )
        gates.append((gate, client, node))
        if flowing.is_set():
            gate.set()
        for ends in (client, node), (node, client):
            threading.Thread(target=carry, args=(*ends, gate), daemon=True).start()


threading.Thread(target=relay, daemon=True).start()
client = spawn(
    "apply",
    "--addr",
    f"127.0.0.1:{listener.getsockname()[1]}",
    "--timeout",
    "2s",
    stdin=subprocess.PIPE,
    stdout=subprocess.PIPE,
)


def commit(name: str, value: str) -> Json:
    client.stdin.write(
        lines([{"id": {"client": name, "n": 1}, "ops": [put(1, "k", value)]}]).encode()
    )
    client.stdin.flush()
    return next_line(client) or {}


need("seq" in commit("request-1", "first"), "no commit")
delayed = [gate for gate, *_ in gates]
flowing.clear()
[gate.clear() for gate in delayed]
need(
    commit("request-2", "earlier").get("error") == "unknown",
    "the delayed commit did not end as unknown",
)
time.sleep(3)  # the client gives a silent connection up after 4 s
flowing.set()
[gate.set() for gate, *_ in gates if gate not in delayed]
later: Json = {}
need(
    within(10, lambda: later.update(commit("request-3", "later")) or "seq" in later),
    f"no later commit: {later}",
)
[gate.set() for gate in delayed]
time.sleep(2)
found = run("get", "--addr", addr, "--shard", 1, "k")[0]
verdict(
    found["value"] == "later",
    f"the client's last commit was saved as seq {later['seq']}; the key holds {found['value']!r} of seq {found['version']}",
)
