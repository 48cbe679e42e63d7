"""A network that can be cut. Each node's address is a relay, which knows who is calling."""

import json
import sys
from collections.abc import Iterable
from functools import cached_property
from pathlib import Path
from subprocess import PIPE

from machine import Node, Process, Rig, Stuck, tell

from harness.proxy import endpoint

# The node itself listens this far above its address's port.
BEHIND = 1000


class Wires:
    """A cut holds bytes back, as TCP does, so they arrive late once it heals."""

    def __init__(self, rig: Rig) -> None:
        self.rig = rig

    @cached_property
    def relay(self) -> Process:
        argv = [sys.executable, Path(__file__).with_name("relay.py")]
        return self.rig.cleanup.start(argv, stdin=PIPE, stdout=PIPE, bufsize=0)

    def order(self, **what: object) -> None:
        tell(self.relay, json.dumps(what) + "\n")
        if not (self.relay.stdout and self.relay.stdout.readline()):
            raise Stuck("the relay has ended")

    def connect(self, node: Node) -> None:
        """Takes the address of a node that has not started."""
        host, port = endpoint(node.addr)
        node.listen = f"{host}:{port + BEHIND}"
        node.flags += ["--advertise", node.addr]
        self.order(listen=node.addr, to=node.listen)

    def hold(self, ways: Iterable[tuple[Process | None, Process | None]]) -> None:
        """Each way is a sender and a receiver. All others are open from now on."""
        held = [[sender.pid, receiver.pid] for sender, receiver in ways if sender and receiver]
        self.order(held=held, nodes={n.addr: n.process.pid for n in self.rig.nodes if n.process})
