"""A TCP proxy. Each direction's bytes pass a filter, which may delay, drop or change them.

A filter is given the connection and the chunks that arrive, and yields those to send on. When it
returns, or a socket fails, that direction is over, and the connection's `ending` says who is told.
"""

import socket
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from dataclasses import dataclass, field
from itertools import count, takewhile
from queue import SimpleQueue

Ending = Callable[[socket.socket, socket.socket], None]


def hang_up(*ends: socket.socket, how: int = socket.SHUT_RDWR) -> None:
    for end in ends:
        with suppress(OSError):
            end.shutdown(how)


def tell_receiver(_source: socket.socket, sink: socket.socket) -> None:
    hang_up(sink)


def half_close(_source: socket.socket, sink: socket.socket) -> None:
    hang_up(sink, how=socket.SHUT_WR)


def tell_nobody(_source: socket.socket, _sink: socket.socket) -> None:
    """Both sockets stay open for good, as when a NAT forgets a connection."""


@dataclass(eq=False)
class Link:
    """One connection. The first has number 0."""

    number: int
    caller: socket.socket
    ending: Ending
    callee: socket.socket | None = None
    opened: float = field(default_factory=time.monotonic)


Filter = Callable[[Link, Iterator[bytes]], Iterable[bytes]]


def endpoint(addr: str) -> tuple[str, int]:
    host, _, port = addr.rpartition(":")
    return host, int(port)


def dial(addr: str) -> socket.socket:
    return socket.create_connection(endpoint(addr))


def background(work: Callable[..., object], *args: object) -> threading.Thread:
    (thread := threading.Thread(target=work, args=args, daemon=True)).start()
    return thread


def unchanged(_link: Link, chunks: Iterator[bytes]) -> Iterable[bytes]:
    return chunks


class Proxy:
    """Passes the connections to `addr` on. `up` filters what callers send, and `down` the replies.

    `to` is an address, or dials for each connection. If that fails the caller's connection is
    closed, and if it gives None the caller is left waiting.
    """

    def __init__(
        self,
        to: str | Callable[[Link], socket.socket | None],
        up: Filter = unchanged,
        down: Filter = unchanged,
        *,
        listen: str = "127.0.0.1:0",
        ending: Ending = tell_receiver,
        chunk: int = 1 << 16,
        no_delay: bool = False,
    ) -> None:
        self.to, self.up, self.down = to, up, down
        self.ending, self.chunk, self.no_delay = ending, chunk, no_delay
        self.links: list[Link] = []
        self.listener = socket.create_server(endpoint(listen))
        self.addr = "{}:{}".format(*self.listener.getsockname())
        background(self._accept)

    def close(self) -> None:
        """Takes no more connections."""
        hang_up(self.listener)  # A closed socket goes on listening while a thread is in `accept`.
        self.listener.close()

    def _accept(self) -> None:
        with suppress(OSError):
            for number in count():
                self.links.append(link := Link(number, self.listener.accept()[0], self.ending))
                background(self._connect, link)

    def _connect(self, link: Link) -> None:
        try:
            link.callee = dial(self.to) if isinstance(self.to, str) else self.to(link)
        except OSError:
            link.caller.close()
        if link.callee:
            replies = background(self._carry, link, link.callee, link.caller, self.down)
            self._carry(link, link.caller, link.callee, self.up)
            replies.join()
            if link.ending is not tell_nobody:
                link.caller.close()
                link.callee.close()

    def _carry(self, link: Link, source: socket.socket, sink: socket.socket, way: Filter) -> None:
        with suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, self.no_delay)
            for data in way(link, iter(lambda: source.recv(self.chunk), b"")):
                sink.sendall(data)
        link.ending(source, sink)


def cut_at(text: bytes, until: threading.Event) -> Filter:
    """Ends each connection that carries `text`, which does not arrive."""
    return lambda _, chunks: takewhile(lambda data: until.is_set() or text not in data, chunks)


def lose_while(losing: threading.Event) -> Filter:
    return lambda _, chunks: (data for data in chunks if not losing.is_set())


def delay(seconds: float) -> Filter:
    """A long link, which holds any number of bytes."""

    def way(_link: Link, chunks: Iterator[bytes]) -> Iterator[bytes]:
        line: SimpleQueue[tuple[float, bytes] | None] = SimpleQueue()

        def take() -> None:
            with suppress(OSError):
                for data in chunks:
                    line.put((time.monotonic() + seconds, data))
            line.put(None)

        background(take)
        for due, data in iter(line.get, None):
            time.sleep(max(0, due - time.monotonic()))
            yield data

    return way


class Throttle:
    """A filter whose connections share `rate` bytes a second. It makes up for `slack` seconds of
    idleness, so that oversleeping does not lower a high rate."""

    def __init__(self, rate: float, slack: float = 0) -> None:
        self.rate, self.slack = rate, slack
        self.lock, self.free_at, self.carried = threading.Lock(), 0.0, 0

    def __call__(self, _link: Link, chunks: Iterator[bytes]) -> Iterator[bytes]:
        for data in chunks:
            with self.lock:
                self.carried += len(data)
                began = max(self.free_at, time.monotonic() - self.slack)
                until = self.free_at = began + len(data) / self.rate
            time.sleep(max(0, until - time.monotonic()))
            yield data
