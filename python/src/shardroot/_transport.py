"""The steps that the client's logic asks for, and what both of their drivers share.

The logic does no I/O. Each operation is a generator that yields steps and is sent their results,
or thrown a `Failure`. One driver performs the steps by blocking, and the other with asyncio.
"""

from collections.abc import Callable, Generator
from dataclasses import dataclass
from os import PathLike
from pathlib import Path
from typing import Any, Generic, TypeVar

import grpc
from google.protobuf.message import Message

T = TypeVar("T")
Channel = TypeVar("Channel")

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
    """PEM files for mutual TLS: the cluster's CA, and this client's certificate and key."""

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

    def start(self, channel: Any) -> Any:
        """Works with both kinds of channel; an asyncio one gives something to await."""
        kind = channel.unary_stream if self.timeout is None else channel.unary_unary
        path = f"/shardroot.v1.Store/{self.method}"
        method = kind(path, type(self.request).SerializeToString, self.reply.FromString)
        return method(self.request, timeout=self.timeout)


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

    def __init__(self, error: Any) -> None:
        super().__init__(error.details() or error.code().name)
        self.code: grpc.StatusCode = error.code()
        self.trailers: dict[str, str] = dict(tuple(error.trailing_metadata() or ()))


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
        self._open: dict[str, Channel] = {}
        self.closed = False
        # The thread or task that follows the members. It starts with the first request.
        self.follower: Any = None
        self._dial: Callable[[str], Channel]
        if tls is None:
            self._dial = lambda addr: module.insecure_channel(addr, OPTIONS)
        else:
            pems = (Path(path).read_bytes() for path in (tls.ca, tls.key, tls.cert))
            credentials = grpc.ssl_channel_credentials(*pems)
            self._dial = lambda addr: module.secure_channel(addr, credentials, OPTIONS)

    def to(self, addr: str) -> Channel:
        if self.closed:
            raise ValueError("the client is closed")
        return self._open.get(addr) or self._open.setdefault(addr, self._dial(addr))

    def retire(self) -> list[Channel]:
        """Gives the channels for closing, and makes no more."""
        self.closed = True
        return list(self._open.values())
