"""The connections of one client and its siblings."""

import threading
import time
from collections.abc import Callable
from functools import partial
from typing import Any, Generic, TypeVar

import grpc

from shardroot._tls import Certificates, Tls
from shardroot._transport import Call, Closed, Stream

Channel = TypeVar("Channel")

# A connection is not given up for a failure until it is this old, since many calls fail together.
REDIAL_SECONDS = 1.0
# How long the calls on one that was given up have to end. Later ones are cut off, and tried again.
LINGER_SECONDS = 30.0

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


class Channels(Generic[Channel]):
    """Made on first use by `module`, which is `grpc` or `grpc.aio`."""

    def __init__(self, module: Any, tls: Tls | None) -> None:
        self._module = module
        self._certificates = Certificates(tls) if tls else None
        # The one that short calls to each node share, and when it was made.
        self._shared: dict[str, tuple[Channel, float]] = {}
        # All that are open, each with the time from which it may be closed.
        self._open: dict[Channel, float] = {}
        self._lock = threading.Lock()
        self.closed = False
        # The thread or task that follows the members. It starts with the first request.
        self.follower: Any = None

    def start(self, call: Call) -> Any:
        """Gives a `Stream`, or else what `Call.start` does."""
        with self._lock:
            if self.closed:
                raise Closed
            # A channel keeps the certificates that it was made with.
            if self._certificates and self._certificates.reload():
                for addr in list(self._shared):
                    self._outdate(addr)
            release: Callable[[], None] = _keep
            if call.timeout is None:
                # A node allows each connection only so many calls, and a feed never ends.
                channel = self._dial(call.addr)
                # This takes no lock, since the garbage collector may call it.
                release = partial(self._open.__setitem__, channel, 0.0)
            else:
                if call.addr not in self._shared:
                    self._shared[call.addr] = self._dial(call.addr), time.monotonic()
                channel, _ = self._shared[call.addr]
        started = call.start(channel)
        return Stream(started, release) if call.gives_stream else started

    def redial(self, addr: str) -> None:
        with self._lock:
            if addr in self._shared and time.monotonic() >= self._shared[addr][1] + REDIAL_SECONDS:
                self._outdate(addr)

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

    def _outdate(self, addr: str) -> None:
        channel, _ = self._shared.pop(addr)
        self._open[channel] = time.monotonic() + LINGER_SECONDS

    def _dial(self, addr: str) -> Any:
        if self._certificates is None:
            channel = self._module.insecure_channel(addr, OPTIONS)
        else:
            credentials = grpc.ssl_channel_credentials(*self._certificates.pems)
            channel = self._module.secure_channel(addr, credentials, OPTIONS)
        self._open[channel] = float("inf")
        return channel


def _keep() -> None:
    """A shared channel outlives its calls."""
