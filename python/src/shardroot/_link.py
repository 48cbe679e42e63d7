"""The way to the Rust client, which does all routing, retries and TLS, and the way back.

Its answers wait in a mailbox, from which a thread or an event loop delivers them. A forked child
shares its parent's descriptors, so it never touches a `Link` that it did not make.
"""

import asyncio
import copy
import os
import select
import sys
import threading
import weakref
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from itertools import count
from os import PathLike
from typing import Any, Concatenate, ParamSpec, Self, TypeVar

from shardroot._native import Core, Mailbox, Pending
from shardroot._requests import unsigned

T = TypeVar("T")
P = ParamSpec("P")
# A method of `Core`.
Request = Callable[Concatenate[Core, Pending[T], P], None]

# No request has it. It comes behind all their answers.
LAST_TAG = 0

_forks: list[None] = []
os.register_at_fork(after_in_child=lambda: _forks.append(None))


def _this_process() -> tuple[int, int]:
    """An ancestor's id can come again, and a fork made in C may run no hook."""
    return os.getpid(), len(_forks)


@dataclass(frozen=True)
class Tls:
    """PEM files for mutual TLS: the cluster's CA, and this client's certificate and key.

    The client follows a change of the files.
    """

    ca: str | PathLike[str]
    cert: str | PathLike[str]
    key: str | PathLike[str]


Settings = tuple[list[str], int | None, float, Tls | None]


class Link:
    """One process's Rust client, and the callers who wait for it."""

    def __init__(self, settings: Settings) -> None:
        self._process, self._mailbox, self._is_closed = _this_process(), Mailbox(), False
        self._first = Core(self._mailbox, *settings)
        self._cores = {settings[1]: self._first}
        self._tags = count(1)
        self._waiting: dict[int, Callable[[Any], None]] = {}
        # The threads that have offered to deliver. Only the first does.
        self._threads: list[int] = []
        self._loop: asyncio.AbstractEventLoop | None = None

    def prepare(self) -> Pending[Any]:
        return Pending(next(self._tags))

    def send(
        self,
        pending: Pending[T],
        partition: int | None,
        answer: Callable[[T | Exception], None],
        request: Request[T, P],
        *args: P.args,
        **kwargs: P.kwargs,
    ) -> None:
        """Call this, and wait for the answer, inside `with pending`."""
        if partition is not None and partition not in self._cores:
            self._cores[partition] = self._first.partition(partition)
        self._waiting[tag := pending.tag] = answer
        try:
            request(self._cores[partition], pending, *args, **kwargs)
        except Exception:
            self._waiting.pop(tag, None)
            raise
        if self._is_closed:
            # It was answered at once, and nobody else may be left to deliver that.
            self._deliver()

    def deliver_from_thread(self, is_answered: Callable[[], object]) -> None:
        """Sees that a thread delivers. It takes no lock, since a finalizer can enter anywhere."""
        if sys.is_finalizing() or (self._threads and self._threads[0] == threading.get_ident()):
            # The caller is a finalizer, for which no other thread will deliver.
            self._deliver_until(is_answered)
        elif not self._threads:
            threading.Thread(target=self._serve, name="shardroot", daemon=True).start()

    def deliver_from_loop(self, loop: asyncio.AbstractEventLoop) -> None:
        if loop is not self._loop:
            self._leave_loop()
            loop.add_reader(self._mailbox, self._deliver)
            self._loop = loop

    def close(self) -> None:
        if self._process != _this_process() or self._is_closed:
            return
        self._first.close()
        self._is_closed = True
        self._mailbox.post_closed(LAST_TAG)

    def _serve(self) -> None:
        self._threads.append(me := threading.get_ident())
        if self._threads[0] == me:
            self._deliver_until(lambda: False)

    def _deliver_until(self, is_done: Callable[[], object]) -> None:
        poll = select.poll()
        poll.register(self._mailbox, select.POLLIN)
        # Under gevent this is a greenlet, which a fork copies.
        while not is_done() and poll.poll() and self._process == _this_process():
            if not self._deliver():
                break

    def _deliver(self) -> bool:
        """Says whether more can come."""
        is_over = False
        for tag, outcome in self._mailbox.take():
            if answer := self._waiting.pop(tag, None):
                answer(outcome)
            is_over = is_over or tag == LAST_TAG
        if is_over:
            self._leave_loop()
            # For the thread, if this is another.
            self._mailbox.post_closed(LAST_TAG)
        return not is_over

    def _leave_loop(self) -> None:
        if self._loop and not self._loop.is_closed():
            self._loop.remove_reader(self._mailbox)


class Links:
    """What a client and its siblings share: a `Link` for each process that uses them."""

    def __init__(self, settings: Settings) -> None:
        self._settings, self._is_closed = settings, False
        self._by_process: dict[tuple[int, int], Link] = {}
        self.current()

    def current(self) -> Link:
        if self._is_closed:
            raise ValueError("the client is closed")
        if (link := self._by_process.get(process := _this_process())) is None:
            link = self._by_process.setdefault(process, Link(self._settings))
            # At exit, a daemon thread or a later handler may still be using it.
            weakref.finalize(self, link.close).atexit = False
        return link

    def close(self) -> None:
        self._is_closed = True
        if link := self._by_process.get(_this_process()):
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
    ) -> None:
        seeds = [it.strip() for it in (addrs.split(",") if isinstance(addrs, str) else addrs)]
        self._partition = None if partition is None else unsigned(partition, "partition")
        self._links = Links((seeds, self._partition, timeout, tls))

    def partition(self, partition: int) -> Self:
        """A client of another partition. It shares this one's connections, and closes with it."""
        sibling = copy.copy(self)
        sibling._partition = unsigned(partition, "partition")
        return sibling
