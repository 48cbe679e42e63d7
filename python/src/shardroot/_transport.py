"""The steps that the client's logic asks for, and what both of their drivers share.

The logic does no I/O. Each operation is a generator that yields steps and is sent their results,
or thrown a `Failure`. One driver performs the steps by blocking, and the other with asyncio.
"""

from collections.abc import Callable, Generator, Hashable
from dataclasses import dataclass
from typing import Any, Generic, Self, TypeVar

import grpc
from google.protobuf.message import Message

T = TypeVar("T")


@dataclass(frozen=True)
class Call:
    """Calls a method, and gives its reply. With no timeout it gives a `Stream` of replies."""

    addr: str
    method: str
    request: Message
    reply: type[Message]
    timeout: float | None
    both_ways: bool = False
    """The method takes and gives streams. `request` is all that is sent."""
    in_background: bool = False
    """It gives a `Stream` at once, to `Collect` from when its call is done."""
    succeeds: "Stream | None" = None
    """It takes over the connection of this stream, which has ended and was not released."""

    @property
    def gives_stream(self) -> bool:
        return self.both_ways or self.is_apart

    @property
    def is_apart(self) -> bool:
        """Whether it may last, and so needs a connection of its own."""
        return self.in_background or self.timeout is None

    def start(self, channel: Any) -> Any:
        """Works with both kinds of channel; an asyncio one gives something to await."""
        one_request = channel.unary_stream if self.timeout is None else channel.unary_unary
        kind = channel.stream_stream if self.both_ways else one_request
        path = f"/shardroot.v1.Store/{self.method}"
        method = kind(path, type(self.request).SerializeToString, self.reply.FromString)
        if self.in_background and hasattr(method, "future"):
            method = method.future
        return method(
            iter([self.request]) if self.both_ways else self.request, timeout=self.timeout
        )


@dataclass(frozen=True)
class Stream:
    """A call that is under way."""

    call: Any
    channel: Any
    release: Callable[[], None]

    def cancel(self) -> None:
        self.call.cancel()
        self.release()


@dataclass(frozen=True)
class Receive:
    """Gives a stream's next reply, or None at its end. The stream ends if none comes in time."""

    stream: Stream
    timeout: float | None = None


@dataclass(frozen=True)
class Collect:
    """Gives the reply of a call in the background."""

    stream: Stream


@dataclass(frozen=True)
class Redial:
    """Has later calls to `addr` use a new connection."""

    addr: str
    may_work: bool = False
    """The old one was only silent, and is kept until the new one has answered."""


@dataclass(frozen=True)
class Turn:
    """Waits up to `seconds` until few enough operations of `line` are under way."""

    line: Hashable
    seconds: float


@dataclass(frozen=True)
class Sleep:
    seconds: float


Step = Call | Receive | Collect | Redial | Turn | Sleep
Operation = Generator[Step, Any, T]


class Closed(ValueError):
    def __init__(self) -> None:
        super().__init__("the client is closed")


class Failure(Exception):
    """A call's gRPC status, and its trailers."""

    def __init__(self, message: str, code: grpc.StatusCode, trailers: dict[str, str]) -> None:
        super().__init__(message)
        self.code, self.trailers = code, trailers

    @classmethod
    def of(cls, error: Any) -> Self:
        trailers = dict(tuple(error.trailing_metadata() or ()))
        return cls(error.details() or error.code().name, error.code(), trailers)

    @classmethod
    def garbled(cls, what: str) -> Self:
        """For a reply that no node gives. A forked child may read some of a connection's bytes."""
        return cls(f"{what}, so the connection has lost data", grpc.StatusCode.INTERNAL, {})

    @classmethod
    def cut_off(cls) -> Self:
        return cls("its connection was closed", grpc.StatusCode.CANCELLED, {})

    @classmethod
    def silence(cls, seconds: float) -> Self:
        return cls(f"nothing came for {seconds:.2g} s", grpc.StatusCode.DEADLINE_EXCEEDED, {})


def whole(reply: T | None) -> T:
    """The reply of a call that has ended well."""
    if reply is None:
        raise Failure.garbled("a call ended with no reply")
    return reply


@dataclass(frozen=True)
class Done(Generic[T]):
    value: T


def advance(operation: Operation[T], outcome: object) -> Step | Done[T]:
    """Hands `operation` the outcome of its last step, and gives what comes next."""
    try:
        return (
            operation.throw(outcome) if isinstance(outcome, Exception) else operation.send(outcome)
        )
    except StopIteration as stop:
        return Done(stop.value)
