"""4,000 connections stream commits of 8 kB as fast as flow control lets them. The node must stay
within `--memory` plus 128 MiB. With `control` there are 20 connections.

It speaks HTTP/2 itself, since a Python client cannot send faster than a node takes commits.
"""

import os
import resource
import socket
import struct
import sys
from contextlib import suppress

from rig import TMP, endpoint, need, peak_mib, serve, verdict

MEMORY_MIB, CONNECTIONS, COMMITS = 16, 20 if "control" in sys.argv else 4000, 60_000
DATA, HEADERS, RESET, SETTINGS, PING, GOAWAY, WINDOW_UPDATE = 0, 1, 3, 4, 6, 7, 8
STREAMS, INITIAL_WINDOW, LEAST_WINDOW = (1, 3), 4, 32_768


def frame(kind, flags, stream, body=b""):
    return len(body).to_bytes(3, "big") + struct.pack(">BBI", kind, flags, stream) + body


def field(number, body):
    return bytes([number << 3 | 2, len(body) & 127 | 128, len(body) >> 7]) + body


class Sender:
    def __init__(self):
        self.socket, self.unread = socket.create_connection(endpoint(addr)), b""
        # The smallest windows that a node gives, until it has said its own.
        self.window = {0: 65_535} | dict.fromkeys(STREAMS, LEAST_WINDOW)
        path = "/shardroot.v1.Store/CommitStream"
        head = {":method": "POST", ":scheme": "http", ":path": path, ":authority": addr}
        head["content-type"] = "application/grpc"
        block = "".join(f"\0{len(k):c}{k}{len(v):c}{v}" for k, v in head.items()).encode()
        calls = b"".join(frame(HEADERS, 4, stream, block) for stream in STREAMS)
        self.socket.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + frame(SETTINGS, 0, 0) + calls)

    def listen(self):
        with suppress(BlockingIOError):
            self.unread += self.socket.recv(1 << 16, socket.MSG_DONTWAIT)
        while len(self.unread) >= (end := 9 + int.from_bytes(self.unread[:3], "big")):
            kind, flags, stream = struct.unpack(">BBI", self.unread[3:9])
            body, self.unread = self.unread[9:end], self.unread[end:]
            need(kind not in (RESET, GOAWAY), "the node ended a stream")
            if kind == WINDOW_UPDATE:
                self.window[stream] += int.from_bytes(body, "big")
            elif kind == PING and not flags:
                self.socket.sendall(frame(PING, 1, 0, body))
            elif kind == SETTINGS and not flags:
                given = dict(struct.iter_unpack(">HI", body))[INITIAL_WINDOW]
                self.window |= {it: self.window[it] + given - LEAST_WINDOW for it in STREAMS}
                self.socket.sendall(frame(SETTINGS, 1, 0))

    def send(self):
        """Sends what the windows allow, and says how many commits that was."""
        self.listen()
        frames = []
        for stream in STREAMS:
            while min(self.window[0], self.window[stream]) >= len(message):
                frames.append(frame(DATA, 0, stream, message))
                self.window[0] -= len(message)
                self.window[stream] -= len(message)
        self.socket.sendall(b"".join(frames))
        return len(frames)


resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
batch = field(2, field(3, field(1, field(2, b"k") + field(3, os.urandom(8000)))))
message = struct.pack(">BI", 0, len(batch)) + batch
node, addr = serve(TMP / "store", "--memory", f"{MEMORY_MIB}MiB", "--history", "64MiB")
senders = [Sender() for _ in range(CONNECTIONS)]
idle, sent = peak_mib(node), 0
while sent < COMMITS:
    sent += sum(it.send() for it in senders)
peak = peak_mib(node)
verdict(peak <= MEMORY_MIB + 128, f"the node took {idle} MiB before the commits, and then {peak}")
