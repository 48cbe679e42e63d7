"""A link that is slow but moving should carry a large commit in the end, so that the commits behind
it go on.

The nodes are reached through relays of 400 kB/s, as through a TCP proxy on a throttled link. One
commit has 4 MiB, which takes 11 s.
"""

import base64
import json
import os
import socket
import threading
import time
from contextlib import suppress

from rig import TMP, call, free_addrs, lines, need, put, run, spawn, verdict, within

RATE, MIB = 400e3, 4


class Relay:
    """All connections to one node share one rate."""

    def __init__(self, front: str, back: str) -> None:
        self.back, self.free, self.bytes, self.lock = back, 0.0, 0, threading.Lock()
        self.listener = socket.create_server(("127.0.0.1", int(front.split(":")[1])))
        self.listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 16)
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self) -> None:
        while True:
            caller, _ = self.listener.accept()
            with suppress(OSError):
                node = socket.create_connection(("127.0.0.1", int(self.back.split(":")[1])))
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
        for it in source, sink:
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
spawn("apply", "--addr", backs[leader], "--timeout", "60s", stdin=(TMP / "commit").open())
followers = relays[:leader] + relays[leader + 1 :]
is_sent = within(60, lambda: any(it.bytes > 1 << 18 for it in followers))
need(is_sent, "the commit did not reach the leader")
resumed = within(
    70,
    lambda: (
        call("put", "--addr", ",".join(backs), "--timeout", "2s", "--shard", 6, "k", "v").returncode
        == 0
    ),
)
verdict(
    resumed,
    f"commits {'resumed' if resumed else 'are still stopped'} after {time.monotonic() - started:.0f} s; "
    f"a follower was sent {max(relay.bytes for relay in relays) >> 20} MiB for a commit of {MIB}",
)
