"""The connections of one client and its siblings."""

import math
import re
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, replace
from functools import partial
from typing import Any, Generic, TypeVar

import grpc

from shardroot._tls import Certificates, Tls
from shardroot._transport import Call, Closed, Failure, Stream

Channel = TypeVar("Channel")

# A connection is not given up for a failure until it is this old, since many calls fail together.
# The age doubles while each new one fails too, since it may need that long to look its name up.
REDIAL_SECONDS, LONGEST_REDIAL_SECONDS = 1.0, 16.0
# How long a call may take on a connection that was given up. It keeps the new one waiting.
FORMER_SECONDS = 1.0
# An address that needs no name server.
NUMERIC = re.compile(r"([\d.]+|\[.*\]):\d+")

OPTIONS = [
    ("grpc.max_receive_message_length", -1),
    ("grpc.enable_http_proxy", 0),
    # A child process starts gRPC's threads before it has closed its parent's sockets, so whole
    # frames can go missing. A new channel must then mean a new connection, and no status may be
    # spelled by reference to an earlier frame.
    ("grpc.use_local_subchannel_pool", 1),
    ("grpc.http2.hpack_table_size.decoder", 0),
    # A restarted node should be found again at once.
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.max_reconnect_backoff_ms", 500),
    ("grpc.dns_min_time_between_resolutions_ms", 500),
]


@dataclass
class _Shared(Generic[Channel]):
    """The channel that short calls to one node share."""

    channel: Channel
    made_at: float
    # The latest deadline of any of its calls.
    busy_until: float = 0
    has_answered: bool = False


class Channels(Generic[Channel]):
    """Made on first use by `module`, which is `grpc` or `grpc.aio`."""

    def __init__(self, module: Any, tls: Tls | None) -> None:
        self._module = module
        self._certificates = Certificates(tls) if tls else None
        self._shared: dict[str, _Shared[Channel]] = {}
        # Those that were given up for a silence. Their successors need a name server, which may be
        # down, so until either answers they take turns. These are the addresses whose turn it is.
        self._former: dict[str, _Shared[Channel]] = {}
        self._going_back: set[str] = set()
        self._redial_after: dict[str, float] = {}
        # All that are open, each with the time from which it may be closed.
        self._open: dict[Channel, float] = {}
        self._lock = threading.Lock()
        self.closed = False
        # The thread or task that follows the members. It starts with the first request.
        self.follower: Any = None

    @contextmanager
    def start(self, call: Call) -> Iterator[Any]:
        """Gives a `Stream`, or else what `Call.start` does, to be awaited within."""
        with self._lock:
            if self.closed:
                raise Closed
            # A channel keeps the certificates that it was made with.
            if self._certificates and self._certificates.reload():
                # Those that are apart may last for good, so they are cut off, and start again.
                apart = {it for it, end in self._open.copy().items() if end == math.inf}
                self._open.update(dict.fromkeys(apart, 0.0))
                for held in self._shared, self._former:
                    for addr in list(held):
                        self._outdate(held, addr)
            release: Callable[[], None] = _keep
            shared = former = None
            if call.is_apart:
                channel = call.succeeds.channel if call.succeeds else None
                if channel is None or self._open.get(channel) != math.inf:
                    channel = self._dial(call.addr)
                # This takes no lock, since the garbage collector may call it.
                release = partial(self._open.__setitem__, channel, 0.0)
            else:
                now = time.monotonic()
                # One whose failure only its caller sees cannot end the turn.
                if call.addr in self._going_back and not call.gives_stream:
                    former = self._former.get(call.addr)
                if (shared := former or self._shared.get(call.addr)) is None:
                    shared = self._shared[call.addr] = _Shared(self._dial(call.addr), now)
                shared.busy_until = max(shared.busy_until, now + (call.timeout or 0))
                channel = shared.channel
        if call.gives_stream:
            yield Stream(call.start(channel), channel, release)
            return
        assert shared is not None
        if former:
            call = replace(call, timeout=min(call.timeout or 0, FORMER_SECONDS))
        try:
            yield call.start(channel)
        except grpc.RpcError as error:
            self._note_failure(call.addr, shared)
            if former and Failure.of(error).code == grpc.StatusCode.DEADLINE_EXCEEDED:
                # That is no reason to give the next try more time.
                raise Failure.cut_off() from None
            raise
        if former or not shared.has_answered:
            self._note_answer(call.addr, shared)

    def _note_failure(self, addr: str, shared: _Shared[Channel]) -> None:
        with self._lock:
            if shared is self._former.get(addr):
                self._going_back.discard(addr)
            elif addr in self._former:
                self._going_back.add(addr)

    def _note_answer(self, addr: str, shared: _Shared[Channel]) -> None:
        with self._lock:
            shared.has_answered = True
            self._redial_after.pop(addr, None)
            if shared is self._former.get(addr):
                self._outdate(self._shared, addr)
                self._shared[addr] = self._former.pop(addr)
            elif shared is self._shared.get(addr):
                self._outdate(self._former, addr)
            self._going_back.discard(addr)

    def redial(self, addr: str, may_work: bool = False) -> None:
        with self._lock:
            if not may_work:
                self._outdate(self._former, addr)
            if (shared := self._shared.get(addr)) is None:
                return
            age = time.monotonic() - shared.made_at
            if age >= (least := self._redial_after.get(addr, REDIAL_SECONDS)):
                has_lasted = age > 2 * LONGEST_REDIAL_SECONDS
                longer = min(2 * least, LONGEST_REDIAL_SECONDS)
                self._redial_after[addr] = REDIAL_SECONDS if has_lasted else longer
                if may_work and shared.has_answered and not NUMERIC.fullmatch(addr):
                    assert addr not in self._former, "an answer ends the turns"
                    self._former[addr] = self._shared.pop(addr)
                    self._going_back.discard(addr)
                else:
                    self._outdate(self._shared, addr)

    def unused(self) -> list[Channel]:
        """Gives the channels that no call can be using, for closing."""
        with self._lock:
            now = time.monotonic()
            unused = [channel for channel, end in self._open.copy().items() if end <= now]
            for channel in unused:
                del self._open[channel]
            return unused

    def retire(self) -> list[Channel]:
        """Gives all channels for closing, and makes no more."""
        with self._lock:
            self.closed = True
            return list(self._open)

    def _outdate(self, held: dict[str, _Shared[Channel]], addr: str) -> None:
        if shared := held.pop(addr, None):
            self._open[shared.channel] = shared.busy_until

    def _dial(self, addr: str) -> Any:
        if self._certificates is None:
            channel = self._module.insecure_channel(addr, OPTIONS)
        else:
            credentials = grpc.ssl_channel_credentials(*self._certificates.pems)
            channel = self._module.secure_channel(addr, credentials, OPTIONS)
        self._open[channel] = math.inf
        return channel


def _keep() -> None:
    """A shared channel outlives its calls."""
