"""A network that can be cut. Each node's address is a relay, which knows who is calling."""

import socket
import struct
from collections.abc import Iterator
from functools import partial
from time import sleep

from machine import Node, Process, Rig

from harness.proxy import Link, Proxy, dial, endpoint
from harness.usage import open_files

# The node itself listens this far above its address's port.
BEHIND = 1000
NETLINK_SOCK_DIAG, SOCK_DIAG_BY_FAMILY = 4, 20


def peer_inode(near: socket.socket) -> int:
    """Asks for the one socket, as sock_diag(7) says. Listing all is slow on a busy machine."""
    (host, port), (own_host, own_port) = near.getpeername(), near.getsockname()
    ask = struct.pack("=BB2xi", socket.AF_INET, socket.IPPROTO_TCP, -1)
    hosts = map(socket.inet_aton, (host, own_host))
    ask += struct.pack("!HH16s16s4xq", port, own_port, *hosts, -1)
    with socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, NETLINK_SOCK_DIAG) as kernel:
        kernel.send(struct.pack("=IHH8x", 16 + len(ask), SOCK_DIAG_BY_FAMILY, 1) + ask)
        answer = kernel.recv(4096)
    found = struct.unpack_from("=H", answer, 4)[0] == SOCK_DIAG_BY_FAMILY
    return int(struct.unpack_from("=I", answer, 84)[0]) if found else 0


class Wires:
    """A cut holds bytes back, as TCP does, so they arrive late once it heals."""

    def __init__(self, rig: Rig) -> None:
        self.rig = rig
        self.held: set[tuple[Process | None, Process | None]] = set()  # Sender and receiver.
        self.ends: dict[Link, tuple[Process | None, Process | None]] = {}  # Caller and callee.

    def connect(self, node: Node) -> None:
        """Takes the address of a node that has not started."""
        host, port = endpoint(node.addr)
        node.listen = inner = f"{host}:{port + BEHIND}"
        node.flags += ["--advertise", node.addr]

        def reach(link: Link) -> socket.socket:
            callee, far = node.process, dial(inner)
            self.ends[link] = self.caller(link.caller), callee
            return far

        up, down = partial(self.carry, is_reply=False), partial(self.carry, is_reply=True)
        self.rig.cleanup.callback(Proxy(reach, up, down, listen=node.addr, no_delay=True).close)

    def carry(self, link: Link, chunks: Iterator[bytes], is_reply: bool) -> Iterator[bytes]:
        way = self.ends[link][::-1] if is_reply else self.ends[link]
        for data in chunks:
            while way in self.held:
                sleep(0.02)
            yield data

    def caller(self, near: socket.socket) -> Process | None:
        """The rig's long-lived process that holds the other end, if one does."""
        name = f"socket:[{peer_inode(near)}]"
        live = [it for it in self.rig.processes if it.poll() is None]
        return next((it for it in live if name in open_files(it.pid)), None)
