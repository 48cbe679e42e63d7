"""After a broken connection, a leader should send a follower each large batch about once, and keep
"8 MiB and one message more" in flight.

The nodes are reached through relays of 10 MB/s. Three commits of 30 MiB are on their way when the
connections are reset once. No commit is saved until they have arrived. A restart of the leader has
the same effect, and then no read is served either.
"""

import base64
import json
import os
import socket
import threading
import time
from contextlib import suppress

from rig import TMP, call, free_addrs, lines, need, put, run, spawn, verdict, within

RATE, COMMITS, MIB = 10e6, 3, 30


class Relay:
    """All connections to one node share one rate."""

    def __init__(self, front: str, back: str) -> None:
        self.back, self.free, self.bytes, self.lock, self.callers = (
            back,
            0.0,
            0,
            threading.Lock(),
            [],
        )
        self.listener = socket.create_server(("127.0.0.1", int(front.split(":")[1])))
        self.listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 16)
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self) -> None:
        while True:
            caller, _ = self.listener.accept()
            with suppress(OSError):
                node = socket.create_connection(("127.0.0.1", int(self.back.split(":")[1])))
                self.callers.append(caller)
                for source, sink in (caller, node), (node, caller):
                    sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    threading.Thread(
                        target=self.carry, args=(source, sink, source is caller), daemon=True
                    ).start()

    def carry(self, source: socket.socket, sink: socket.socket, is_inbound: bool) -> None:
        with suppress(OSError):
            while data := source.recv(1 << 14):
                if is_inbound:
                    with self.lock:
                        self.bytes += len(data)
                        until = self.free = (
                            max(self.free, time.monotonic() - 0.02) + len(data) / RATE
                        )
                    time.sleep(max(0, until - time.monotonic()))
                sink.sendall(data)
        self.hang_up(source, sink)

    def hang_up(self, *ends: socket.socket) -> None:
        for it in ends:
            with suppress(OSError):
                it.shutdown(socket.SHUT_RDWR)


addrs = free_addrs(6)
fronts, backs = addrs[:3], addrs[3:]
relays = [Relay(front, back) for front, back in zip(fronts, backs, strict=False)]
(TMP / "topology.toml").write_text(
    'cluster = "c"\nreplicas = 3\nshards = 8\n[zones]\n'
    + "".join(f'z{n} = ["{fronts[n]}"]\n' for n in range(3))
    + f"[[partition]]\nnodes = {json.dumps(fronts)}\n"
)
for n in range(3):
    spawn(
        "serve",
        "--cluster",
        "c",
        "--dir",
        TMP / f"n{n}",
        "--listen",
        backs[n],
        "--advertise",
        fronts[n],
    )
run("cluster", "init", TMP / "topology.toml")
need(
    within(
        30, lambda: call("cluster", "status", "--addr", ",".join(fronts), "--check").returncode == 0
    ),
    "the cluster did not form",
)
leader = next(
    addrs.index(it["addr"]) % 3
    for it in run("status", "--addr", ",".join(backs))[0]["nodes"]
    if it["role"] == "leader"
)

value = base64.b64encode(os.urandom((MIB << 18) * 3 // 4)).decode()
(TMP / "commit").write_text(lines([{"ops": [put(shard, "large", value) for shard in range(4)]}]))
started = time.monotonic()
for _ in range(COMMITS):
    spawn("apply", "--addr", backs[leader], "--timeout", "100s", stdin=(TMP / "commit").open())
    time.sleep(0.4)
followers = relays[:leader] + relays[leader + 1 :]
is_sent = within(60, lambda: any(it.bytes > 1 << 20 for it in followers))
need(is_sent, "no commit reached the leader")
time.sleep(1)
for relay in relays:
    relay.hang_up(*relay.callers)
resumed = within(
    100,
    lambda: (
        call("put", "--addr", ",".join(backs), "--timeout", "2s", "--shard", 6, "k", "v").returncode
        == 0
    ),
)
carried, needed = max(relay.bytes for relay in relays) >> 20, COMMITS * MIB
verdict(
    resumed and carried < 2 * needed,
    f"a follower was sent {carried} MiB for {needed} MiB of commits; commits stopped for "
    f"{time.monotonic() - started:.0f} s, where the link needs {(needed << 20) / RATE:.0f}",
)
