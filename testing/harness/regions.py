"""Regions that are far apart, on one machine. It needs root.

Each is a network namespace with only a loopback. An address that one of them has claimed leads, in
every other, to a proxy that holds its bytes back. So the distance is exact, but TCP does not see
it: it costs no handshake, and no window has to grow.
"""

import ctypes
import os
import socket
import threading
from collections.abc import Iterable, Iterator
from contextlib import contextmanager

from harness.launch import system
from harness.proxy import Filter, Link, Proxy, delay, dial

CLONE_NEWNET = 0x40000000
_libc = ctypes.CDLL(None, use_errno=True)


def _check(result: int) -> None:
    if result:
        raise OSError(ctypes.get_errno(), "cannot change the network namespace")


def _own_namespace() -> int:
    return os.open("/proc/thread-self/ns/net", os.O_RDONLY)


@contextmanager
def _returning() -> Iterator[None]:
    before = _own_namespace()
    try:
        yield
    finally:
        _check(_libc.setns(before, CLONE_NEWNET))
        os.close(before)


class Region:
    """A new namespace, or with `is_here` the caller's own."""

    def __init__(self, *, is_here: bool = False) -> None:
        self.linked = threading.Event()
        self.linked.set()
        with _returning():
            if not is_here:
                _check(_libc.unshare(CLONE_NEWNET))
                system("ip", "link", "set", "lo", "up")
            self.namespace = _own_namespace()

    @contextmanager
    def inside(self) -> Iterator[None]:
        """The sockets, threads and processes that this thread makes meanwhile are in the region."""
        with _returning():
            _check(_libc.setns(self.namespace, CLONE_NEWNET))
            yield


class World:
    """The caller is in `home`. A region's links are silent while its `linked` is clear."""

    def __init__(self, round_trip: float = 0.08) -> None:
        self.home, self.west, self.third = Region(is_here=True), Region(), Region()
        self.one_way = round_trip / 2
        self.proxies: list[Proxy] = []

    def claim(self, region: Region, addrs: Iterable[str]) -> None:
        """Leads `addrs` to `region` from the others."""
        for addr in addrs:
            for other in {self.home, self.west, self.third} - {region}:
                self._lead(addr, other, region)

    def close(self) -> None:
        for proxy in self.proxies:
            proxy.close()

    def _lead(self, addr: str, source: Region, target: Region) -> None:
        def await_link() -> None:
            while not (source.linked.wait() and target.linked.wait() and source.linked.is_set()):
                pass

        def connect(_link: Link) -> socket.socket:
            await_link()
            with target.inside():
                return dial(addr)

        def way(link: Link, chunks: Iterator[bytes]) -> Iterator[bytes]:
            for data in far(link, chunks):
                await_link()
                yield data
            await_link()

        far: Filter = delay(self.one_way)
        with source.inside():
            self.proxies.append(Proxy(connect, way, way, listen=addr, chunk=1 << 20, no_delay=True))
