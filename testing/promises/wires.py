"""A network that can be cut. Each node's address is a relay, which knows who is calling."""

import socket
import struct
import threading
from contextlib import suppress
from pathlib import Path
from time import sleep

from machine import Node, Process, Rig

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

    def connect(self, node: Node) -> None:
        """Takes the address of a node that has not started."""
        host, _, port = node.addr.partition(":")
        listener = self.rig.cleanup.enter_context(socket.create_server((host, int(port))))
        # A closed socket goes on listening while a thread waits in `accept`.
        self.rig.cleanup.callback(listener.shutdown, socket.SHUT_RDWR)
        inner = host, int(port) + BEHIND
        node.listen = "{}:{}".format(*inner)
        node.flags += ["--advertise", node.addr]
        threading.Thread(target=self.accept, args=(listener, node, inner), daemon=True).start()

    def accept(self, listener: socket.socket, node: Node, inner: tuple[str, int]) -> None:
        with suppress(OSError):
            while True:
                args = listener.accept()[0], node.process, inner
                threading.Thread(target=self.relay, args=args, daemon=True).start()

    def relay(self, near: socket.socket, callee: Process | None, inner: tuple[str, int]) -> None:
        with near, suppress(OSError), socket.create_connection(inner) as far:
            caller = self.caller(near)
            back = threading.Thread(target=self.pump, args=(far, near, callee, caller), daemon=True)
            back.start()
            self.pump(near, far, caller, callee)
            back.join()

    def pump(self, source: socket.socket, sink: socket.socket, *ends: Process | None) -> None:
        with suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(1 << 16):
                while ends in self.held:
                    sleep(0.02)
                sink.sendall(data)
        with suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)

    def caller(self, near: socket.socket) -> Process | None:
        """The rig's long-lived process that holds the other end, if one does."""
        name = f"socket:[{peer_inode(near)}]"
        for process in [it for it in self.rig.processes if it.poll() is None]:
            for descriptor in Path(f"/proc/{process.pid}/fd").glob("*"):
                with suppress(OSError):
                    if str(descriptor.readlink()) == name:
                        return process
        return None
