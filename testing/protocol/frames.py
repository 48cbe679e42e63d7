"""Checks a node's HTTP/2 with callers that cut, pad, interleave and cancel frames in any legal way.

Each call that is not cancelled must be answered in full, and apply once. A silent connection
must be closed within 50 s, and an idle one that answers pings must stay.
"""

import argparse
import random
import socket
import ssl
import struct
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from itertools import count
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "reproductions"))

import rig
from shardroot.v1 import commit_pb2 as commits

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--seed", type=int, default=1)
parser.add_argument("--seconds", type=float, default=60)
parser.add_argument("--crowd", type=int, default=0, help="idle connections, which shrink windows")
parser.add_argument("--tls", action="store_true")
args = parser.parse_args()

DATA, HEADERS, RESET, SETTINGS, PING, GOAWAY, WINDOW_UPDATE = 0, 1, 3, 4, 6, 7, 8
END, ACK, END_HEADERS, PADDED = 1, 1, 4, 8
certs = rig.TMP / "certs"
rig.run("certs", "--dir", certs, "--hosts", "127.0.0.1")
context = ssl.create_default_context(cafile=certs / "ca.pem")
context.load_cert_chain(certs / "admin.pem", certs / "admin.key")
context.set_alpn_protocols(["h2"])


def tls(name):
    own = "--tls-cert", certs / f"{name}.pem", "--tls-key", certs / f"{name}.key"
    return ("--tls-ca", certs / "ca.pem", *own) * args.tls


def frame(kind, flags, stream, payload=b""):
    return len(payload).to_bytes(3, "big") + struct.pack(">BBI", kind, flags, stream) + payload


class Call:
    def __init__(self, rng, key, window):
        self.key, self.window, self.is_single = key, window, rng.random() < 0.4
        self.cut = rng.choice([1, 30, 255, 600, 16_000])
        self.commits, self.answer = 1 if self.is_single else rng.choice([1, 5, 40]), b""
        value = rng.randbytes(rng.randrange(self.cut * 40 // self.commits + 1))
        commit = {
            "ops": [
                {"add": {"key": key, "by": 1}},
                {"put": {"shard": 1, "key": b"v", "value": value}},
            ]
        }
        if self.is_single:
            message = commits.CommitRequest(commit=commit).SerializeToString()
        else:
            message = commits.CommitBatch(commits=[commit]).SerializeToString()
        self.rest = memoryview((struct.pack(">BI", 0, len(message)) + message) * self.commits)
        self.is_cancelled = rng.random() < 0.3
        if self.is_cancelled:
            self.rest = self.rest[: rng.randint(1, len(self.rest))]
            self.commits = len(self.rest) // (5 + len(message))

    def head(self):
        path = b"/shardroot.v1.Store/Commit" + b"Stream" * (not self.is_single)
        fields = {b":method": b"POST", b":scheme": b"http", b":path": path, b":authority": b"n"}
        fields[b"content-type"] = b"application/grpc"
        return b"".join(b"\0%c%b%c%b" % (len(k), k, len(v), v) for k, v in fields.items())

    def receipts(self):
        rest, found = self.answer, 0
        while rest and not self.is_single:
            end = 5 + int.from_bytes(rest[1:5], "big")
            found += sum(len(it.seqs) for it in commits.OutcomeBatch.FromString(rest[5:end]).saved)
            rest = rest[end:]
        return found + bool(rest)


class Line:
    def __init__(self):
        self.socket = socket.create_connection(rig.endpoint(addr), 60)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if args.tls:
            self.socket = context.wrap_socket(self.socket, server_hostname="127.0.0.1")
        self.answers, self.calls = self.socket.makefile("rb"), {}
        self.window, self.first_window = 65535, None
        self.socket.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + frame(SETTINGS, 0, 0))
        while self.first_window is None:
            self.hear()

    def hear(self):
        header = self.answers.read(9)
        assert header, "the connection was closed"
        kind, flags, stream = struct.unpack(">BBI", header[3:])
        payload, call = self.answers.read(int.from_bytes(header[:3], "big")), self.calls.get(stream)
        assert kind != GOAWAY and not (kind == RESET and call), (kind, payload)
        if kind == SETTINGS and not flags:
            self.first_window = dict(struct.iter_unpack(">HI", payload))[4]
            self.socket.sendall(frame(SETTINGS, ACK, 0) + frame(WINDOW_UPDATE, 0, 0, b"\x7f\0\0\0"))
        elif kind == PING and not flags:
            self.socket.sendall(frame(PING, ACK, 0, payload))
        elif kind == WINDOW_UPDATE and (owner := call if stream else self):
            owner.window += int.from_bytes(payload, "big")
        elif kind == DATA and call:
            call.answer += payload
        elif kind == HEADERS and flags & END and call:
            del self.calls[stream]

    def next_frames(self, rng):
        """Some more of each call, as far as the windows allow."""
        for stream, call in list(self.calls.items()):
            room = min(self.window, call.window)
            if not (size := min(rng.randint(1, call.cut), len(call.rest), room)):
                continue
            data, call.rest = bytes(call.rest[:size]), call.rest[size:]
            flags = END * (not call.rest and not call.is_cancelled)
            if rng.random() < 0.1 and size + (padding := rng.randrange(256)) < room:
                data, flags = bytes([padding]) + data + bytes(padding), flags | PADDED
            self.window -= len(data)
            call.window -= len(data)
            yield frame(DATA, flags, stream, data)
            if call.is_cancelled and not call.rest:
                del self.calls[stream]
                yield frame(RESET, 0, stream, b"\0\0\0\x08")


def converse(nth):
    rng, line, streams, made = random.Random(f"{args.seed}/{nth}"), Line(), count(1, 2), []
    while (began := time.monotonic()) < ends:
        for _, stream in zip(range(rng.randint(1, 8)), streams, strict=False):
            made.append(call := Call(rng, b"%d/%d" % (nth, stream), line.first_window))
            line.calls[stream] = call
            line.socket.sendall(frame(HEADERS, END_HEADERS, stream, call.head()))
        while line.calls:
            assert time.monotonic() < began + 45, f"calls hang, with a window of {line.window}"
            data = b"".join(it for _ in range(rng.choice([1, 500])) for it in line.next_frames(rng))
            if not data:
                line.hear()
            cut = rng.randint(0, len(data))
            line.socket.sendall(data[:cut])
            line.socket.sendall(data[cut:])
    return made


def stay_silent():
    line, began = Line(), time.monotonic()
    with suppress(OSError):
        line.answers.read()
    return time.monotonic() - began


def stay_idle():
    line = Line()
    while time.monotonic() < ends:
        line.hear()


node, addr = rig.serve(
    rig.TMP / "store", "--shards", 8, "--memory", "64MiB", "--history", "3s", *tls("peer")
)
crowd, ends = [Line() for _ in range(args.crowd)], time.monotonic() + args.seconds
with ThreadPoolExecutor(6) as threads:
    silent, idle = threads.submit(stay_silent), threads.submit(stay_idle)
    callers = [threads.submit(converse, nth) for nth in range(4)]
if errors := [it.exception() for it in (silent, idle, *callers) if it.exception()]:
    rig.verdict(False, repr(errors))
entries = rig.run("dump", "--addr", addr, *tls("admin"))
applied = {it["key"].encode(): int(it["value"]) for it in entries if it.get("shard") == 0}
seen = Counter()
for call in (call for it in callers for call in it.result()):
    times = applied.get(call.key, 0)
    least = call.receipts() if call.is_cancelled else call.commits
    is_right = least <= call.receipts() <= times <= call.commits
    seen["wrong" if not is_right else "cancelled" if call.is_cancelled else "answered"] += 1
rig.verdict(
    not seen["wrong"] and silent.result() < 52,
    f"{dict(seen)}, and the silent one was closed after {silent.result():.1f} s",
)
