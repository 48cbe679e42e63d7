"""A program that stands between the nodes and their callers, and holds back what it is told to.

It is a process of its own, since beside a scenario's clients it would starve for the interpreter's
lock, and cut links that are meant to be whole. It answers each line of input once it has obeyed:

    {"listen": ADDR, "to": ADDR}
    {"held": [[SENDER, RECEIVER], ...], "nodes": {ADDR: PID}}
"""

import json
import socket
import struct
import sys
from collections.abc import Iterator
from functools import partial
from pathlib import Path
from threading import Lock
from time import monotonic, sleep

sys.path.append(str(Path(__file__).resolve().parents[1]))  # For `harness`.

from harness.proxy import Link, Proxy
from harness.usage import open_files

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


class Cut:
    """The ways that are held, each a sender's and a receiver's process id."""

    def __init__(self, held: list[list[int]], nodes: dict[str, int]) -> None:
        self.held, self.nodes = {tuple(way) for way in held}, nodes
        self.callers: dict[Link, int | None] = {}
        self.owners: dict[str, int] = {}
        self.listed_at, self.listing = 0.0, Lock()

    def owner(self, name: str) -> int | None:
        """Which parted process has that socket.

        A link carries nothing while it asks, so those that ask together share one listing.
        """
        asked_at = monotonic()
        with self.listing:
            if name not in self.owners and self.listed_at < asked_at:
                self.listed_at, parted = monotonic(), set[int]().union(*self.held)
                self.owners = {file: pid for pid in parted for file in open_files(pid)}
            return self.owners.get(name)

    def holds(self, link: Link, addr: str, is_reply: bool) -> bool:
        if not self.held:
            return False
        if link not in self.callers:
            self.callers[link] = self.owner(f"socket:[{peer_inode(link.caller)}]")
        way = self.callers[link], self.nodes.get(addr)
        return (way[::-1] if is_reply else way) in self.held


class Relay:
    def __init__(self) -> None:
        self.cut = Cut([], {})

    def listen(self, addr: str, to: str) -> None:
        up, down = partial(self.carry, addr, False), partial(self.carry, addr, True)
        Proxy(to, up, down, listen=addr, no_delay=True)

    def carry(
        self, addr: str, is_reply: bool, link: Link, chunks: Iterator[bytes]
    ) -> Iterator[bytes]:
        for data in chunks:
            while self.cut.holds(link, addr, is_reply):
                sleep(0.02)
            yield data


if __name__ == "__main__":
    relay = Relay()
    for order in map(json.loads, sys.stdin):
        if "listen" in order:
            relay.listen(order["listen"], order["to"])
        else:
            relay.cut = Cut(**order)
        print(flush=True)
