"""A network that can be cut. Each node's address is a relay, which knows who is calling."""

import socket
import threading
from contextlib import suppress
from pathlib import Path
from time import sleep

from machine import Node, Process, Rig

# The node itself listens this far above its address's port.
BEHIND = 1000


class Wires:
    """A cut holds bytes back, as TCP does, so they arrive late once it heals."""

    def __init__(self, rig: Rig) -> None:
        self.rig = rig
        self.held: set[tuple[Process | None, Process | None]] = set()  # Sender and receiver.

    def connect(self, node: Node) -> None:
        """Takes the address of a node that has not started."""
        host, _, port = node.addr.partition(":")
        listener = self.rig.cleanup.enter_context(socket.create_server((host, int(port))))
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
        ends = [
            f"{socket.inet_aton(host)[::-1].hex().upper()}:{port:04X}"
            for host, port in (near.getpeername(), near.getsockname())
        ]
        row = Path("/proc/net/tcp").read_text().partition(" ".join(ends))[2].split(maxsplit=7)
        name = f"socket:[{row[6]}]" if row else ""
        for process in [it for it in self.rig.processes if it.poll() is None]:
            for descriptor in Path(f"/proc/{process.pid}/fd").glob("*"):
                with suppress(OSError):
                    if str(descriptor.readlink()) == name:
                        return process
        return None
