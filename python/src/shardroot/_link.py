"""The way to the Rust client, which does all routing, retries and TLS."""

import asyncio
import copy
import weakref
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from datetime import timedelta
from itertools import count
from os import PathLike
from typing import Any, Concatenate, ParamSpec, Self, TypeVar

from shardroot._errors import Invalid
from shardroot._native import Bell, Core, Pending
from shardroot._process import Process, this_process
from shardroot._requests import Data, encode, unsigned

T = TypeVar("T")
P = ParamSpec("P")
# A method of `Core`.
Request = Callable[Concatenate[Core, Pending[T], P], None]

# No request has it. It rings behind all their answers.
LAST_TAG = 0


@dataclass(frozen=True)
class Tls:
    """PEM files for mutual TLS: the cluster's CA, and this client's certificate and key.

    `crl` may list revoked certificates. The client follows a change of the files.
    """

    ca: str | PathLike[str]
    cert: str | PathLike[str]
    key: str | PathLike[str]
    crl: str | PathLike[str] | None = None


Settings = tuple[list[str], int | None, float, Tls | None, timedelta | None]


class Waiter(asyncio.Future[None]):
    """It withdraws its request as it is cancelled, so before its caller can make another."""

    pending: Pending[Any]

    def wake(self) -> None:
        if not self.done():
            self.set_result(None)

    def cancel(self, msg: object = None) -> bool:
        self.pending.cancel()
        return super().cancel(msg)


class Link:
    """One process's Rust client, and the tasks that wait for it. A forked child makes its own."""

    def __init__(self, settings: Settings, parent: Self | None) -> None:
        self._process, self._bell = this_process(), Bell()
        self._first: Core = Core(*settings, parent._first if parent else None)
        self._cores = {settings[1]: self._first}
        self._tags = count(LAST_TAG + 1)
        self._waiters: dict[int, Waiter] = {}
        self._loop: asyncio.AbstractEventLoop | None = None

    def core(self, partition: int | None, group: bytes | None) -> Core:
        if group is not None:
            return self._first.group(group)
        if partition is not None and partition not in self._cores:
            self._cores[partition] = self._first.partition(partition)
        return self._cores[partition]

    async def wait_for(self, send: Callable[[Pending[T]], None]) -> T:
        """Sends a request, and lets the loop's other tasks run until it is answered."""
        waiter, tag = Waiter(), next(self._tags)
        self._enter_loop(waiter.get_loop())
        pending: Pending[T] = Pending(self._bell, tag)
        waiter.pending = pending
        try:
            self._waiters[tag] = waiter
            with pending:
                send(pending)
                # A closed client answers at once, and may have left the loop. The task must yield
                # all the same, or a cancellation would not reach it.
                await (asyncio.sleep(0) if pending.is_answered() else waiter)
        finally:
            self._waiters.pop(tag, None)
        return pending.outcome()

    def close(self) -> None:
        if self._process == this_process():
            self._first.close()
            self._bell.ring(LAST_TAG)

    def _wake(self) -> None:
        # A forked child that turns its parent's loop shares the bell's pipe.
        if self._process != this_process():
            return
        try:
            for tag in self._bell.take():
                if waiter := self._waiters.get(tag):
                    waiter.wake()
                elif tag == LAST_TAG:
                    self._leave_loop()
        except BaseException:
            # A signal's handler has raised, and the other tags are gone.
            for tag, waiter in list(self._waiters.items()):
                if waiter.pending.is_answered():
                    self._bell.ring(tag)
            raise

    def _enter_loop(self, loop: asyncio.AbstractEventLoop) -> None:
        if loop is not self._loop:
            self._leave_loop()
            loop.add_reader(self._bell, self._wake)
            self._loop = loop

    def _leave_loop(self) -> None:
        if self._loop and not self._loop.is_closed():
            self._loop.remove_reader(self._bell)


class Links:
    """What a client and its siblings share: a `Link` for each process that uses them."""

    def __init__(self, settings: Settings) -> None:
        self._settings, self._is_closed = settings, False
        self._by_process: dict[Process, Link] = {}
        self.current()

    def current(self) -> Link:
        if self._is_closed:
            raise ValueError("the client is closed")
        if (link := self._by_process.get(process := this_process())) is None:
            parent = [None, *self._by_process.values()][-1]
            link = self._by_process.setdefault(process, Link(self._settings, parent))
            # At exit, a daemon thread or a later handler may still be using it.
            weakref.finalize(self, link.close).atexit = False
        return link

    def close(self) -> None:
        self._is_closed = True
        if link := self._by_process.get(this_process()):
            link.close()


class Handle:
    """What the blocking and the asyncio client have in common."""

    def __init__(
        self,
        addrs: str | Sequence[str],
        *,
        partition: int | None = None,
        timeout: float = 30,
        tls: Tls | None = None,
        max_stale: float | None = None,
    ) -> None:
        if max_stale is not None and not 0 <= max_stale <= timedelta.max.days:
            raise ValueError(f"max_stale is a number of seconds, and not {max_stale}")
        staleness = None if max_stale is None else timedelta(seconds=max_stale)
        seeds = [it.strip() for it in (addrs.split(",") if isinstance(addrs, str) else addrs)]
        self._partition = None if partition is None else unsigned(partition, "partition")
        self._group: bytes | None = None
        self._links = Links((seeds, self._partition, timeout, tls, staleness))

    def partition(self, partition: int) -> Self:
        """A client of another partition. It shares this one's connections, and closes with it."""
        sibling = copy.copy(self)
        sibling._partition, sibling._group = unsigned(partition, "partition"), None
        return sibling

    def group(self, name: Data) -> Self:
        """A client of a group, wherever that is. It takes a lane's name in place of each shard."""
        sibling = copy.copy(self)
        sibling._group = encode(name)
        return sibling

    def _check_lists(self, lanes: bool) -> None:
        if lanes != (self._group is not None):
            raise Invalid("a group's client lists `lanes`, and any other lists `groups`")
