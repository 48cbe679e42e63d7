"""The steps that the client's logic asks for, and what both of their drivers share.

The logic does no I/O. Each operation is a generator that yields steps and is sent their results,
or thrown a `Failure`. One driver performs the steps by blocking, and the other with asyncio.
"""

import ssl
import threading
import time
from collections.abc import Generator
from contextlib import suppress
from dataclasses import dataclass
from os import PathLike
from pathlib import Path
from typing import Any, Generic, Self, TypeVar

import grpc
from google.protobuf.message import Message

T = TypeVar("T")
Channel = TypeVar("Channel")

# How often the certificate files are read again.
RELOAD_SECONDS = 1.0

OPTIONS = [
    ("grpc.max_receive_message_length", -1),
    ("grpc.enable_http_proxy", 0),
    # A restarted node should be found again at once.
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.max_reconnect_backoff_ms", 500),
    # Pings are how a call with no deadline, such as a watch, notices a paused node.
    ("grpc.keepalive_time_ms", 2000),
    ("grpc.keepalive_timeout_ms", 3000),
    ("grpc.http2.ping_timeout_ms", 3000),
    ("grpc.http2.max_pings_without_data", 0),
]


@dataclass(frozen=True)
class Tls:
    """PEM files for mutual TLS: the cluster's CA, and this client's certificate and key.

    The client follows a change of the files.
    """

    ca: str | PathLike[str]
    cert: str | PathLike[str]
    key: str | PathLike[str]


@dataclass(frozen=True)
class Call:
    """Calls a method, and gives its reply. With no timeout it gives a stream of replies."""

    addr: str
    method: str
    request: Message
    reply: type[Message]
    timeout: float | None
    both_ways: bool = False
    """The method takes and gives streams. `request` is all that is sent."""

    @property
    def gives_stream(self) -> bool:
        return self.both_ways or self.timeout is None

    def start(self, channel: Any) -> Any:
        """Works with both kinds of channel; an asyncio one gives something to await."""
        one_request = channel.unary_stream if self.timeout is None else channel.unary_unary
        kind = channel.stream_stream if self.both_ways else one_request
        path = f"/shardroot.v1.Store/{self.method}"
        method = kind(path, type(self.request).SerializeToString, self.reply.FromString)
        return method(
            iter([self.request]) if self.both_ways else self.request, timeout=self.timeout
        )


@dataclass(frozen=True)
class Receive:
    """Gives a stream's next reply, or None at its end."""

    stream: Any


@dataclass(frozen=True)
class Sleep:
    seconds: float


Step = Call | Receive | Sleep
Operation = Generator[Step, Any, T]


class Failure(Exception):
    """A call's gRPC status, and its trailers."""

    def __init__(self, message: str, code: grpc.StatusCode, trailers: dict[str, str]) -> None:
        super().__init__(message)
        self.code, self.trailers = code, trailers

    @classmethod
    def of(cls, error: Any) -> Self:
        trailers = dict(tuple(error.trailing_metadata() or ()))
        return cls(error.details() or error.code().name, error.code(), trailers)


@dataclass(frozen=True)
class Done(Generic[T]):
    value: T


def advance(operation: Operation[T], outcome: object) -> Step | Done[T]:
    """Hands `operation` the outcome of its last step, and gives what comes next."""
    try:
        return operation.throw(outcome) if isinstance(outcome, Failure) else operation.send(outcome)
    except StopIteration as stop:
        return Done(stop.value)


class Channels(Generic[Channel]):
    """One connection to each node, made on first use by `module`: `grpc` or `grpc.aio`."""

    def __init__(self, module: Any, tls: Tls | None) -> None:
        self._module, self._tls = module, tls
        self._pems = _read_pems(tls) if tls else None
        self._read_at = time.monotonic()
        self._open: dict[str, Channel] = {}
        # Made with earlier certificates. Calls that are under way on them run to their end.
        self._outdated: list[Channel] = []
        self._lock = threading.Lock()
        self.closed = False
        # The thread or task that follows the members. It starts with the first request.
        self.follower: Any = None

    def to(self, addr: str) -> Channel:
        with self._lock:
            if self.closed:
                raise ValueError("the client is closed")
            if self._tls and time.monotonic() >= self._read_at + RELOAD_SECONDS:
                self._reload(self._tls)
            if addr not in self._open:
                self._open[addr] = self._dial(addr)
            return self._open[addr]

    def retire(self) -> list[Channel]:
        """Gives the channels for closing, and makes no more."""
        with self._lock:
            self.closed = True
            return [*self._outdated, *self._open.values()]

    def _dial(self, addr: str) -> Any:
        if self._pems is None:
            return self._module.insecure_channel(addr, OPTIONS)
        return self._module.secure_channel(addr, grpc.ssl_channel_credentials(*self._pems), OPTIONS)

    def _reload(self, tls: Tls) -> None:
        """A channel keeps the certificates that it was made with, so new ones need new channels."""
        self._read_at = time.monotonic()
        # While the files are half replaced they are missing or do not match, and the old ones stay.
        with suppress(OSError):
            if (pems := _read_pems(tls)) != self._pems:
                context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
                context.load_verify_locations(tls.ca)
                context.load_cert_chain(tls.cert, tls.key, password="")
                self._outdated += self._open.values()
                self._pems, self._open = pems, {}


def _read_pems(tls: Tls) -> list[bytes]:
    return [Path(path).read_bytes() for path in (tls.ca, tls.key, tls.cert)]
