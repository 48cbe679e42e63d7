"""Waiting under gevent or eventlet, where callers share a thread and none may park it."""

import sys
import threading
from collections.abc import Callable
from functools import cache, partial
from importlib import import_module
from itertools import count
from typing import Any, NamedTuple, TypeVar

from shardroot._errors import Error
from shardroot._native import Bell, Pending
from shardroot._process import Process, this_process

T = TypeVar("T")

# A finalizer can hold up the listener, so each caller also looks for itself this often.
LOOK_SECONDS = 1.0
# Callers' tags begin above it.
NOBODY = 0

_listeners: dict[tuple[Process, int], "Listener"] = {}


class Library(NamedTuple):
    """Its own means, since a program may have patched only some of Python's."""

    semaphore: Callable[[int], Any]
    spawn: Callable[[Callable[[], None]], object]
    wait_readable: Callable[[int], object]


class Forked(Error):
    """A fork copies greenlets, and their answers go to the parent."""


@cache
def _gevent() -> Library:
    lock, hub, socket = (import_module(f"gevent.{it}") for it in ("lock", "hub", "socket"))
    return Library(lock.Semaphore, hub.spawn_raw, socket.wait_read)


@cache
def _eventlet() -> Library:
    top, hubs = import_module("eventlet"), import_module("eventlet.hubs")
    return Library(top.Semaphore, top.spawn_n, partial(hubs.trampoline, read=True))


def patched_by() -> Library | None:
    """The library that has patched this program, while other greenlets can still run."""
    if sys.is_finalizing():
        return None
    if (monkey := sys.modules.get("gevent.monkey")) and monkey.is_anything_patched():
        return _gevent()
    if (patcher := sys.modules.get("eventlet.patcher")) and patcher.already_patched:
        return _eventlet()
    return None


def wait_for(library: Library, send: Callable[[Pending[T]], None]) -> T:
    """Sends a request, and lets this thread's other greenlets run until it is answered."""
    place = this_process(), threading.get_native_id()
    return (_listeners.get(place) or Listener(library, place)).wait_for(send)


class Listener:
    """A greenlet that wakes one thread's callers. It ends with the last, since the thread may."""

    def __init__(self, library: Library, place: tuple[Process, int]) -> None:
        self._library, self._place = library, place
        self._bell, self._tags = Bell(), count(NOBODY + 1)
        self._callers: dict[int, Any] = {}
        self._is_started = False

    def wait_for(self, send: Callable[[Pending[T]], None]) -> T:
        tag, woken = next(self._tags), self._library.semaphore(0)
        pending: Pending[T] = Pending(self._bell, tag)
        try:
            self._callers[tag] = woken
            with pending:
                send(pending)
                self._start()
                while not pending.is_answered():
                    woken.acquire(timeout=LOOK_SECONDS)
                    if self._is_inherited():
                        raise Forked(
                            "this commit was made before a fork: its parent has the answer"
                        )
        finally:
            self._callers.pop(tag, None)
            if not self._callers and not self._is_inherited():
                self._bell.ring(NOBODY)
        return pending.outcome()

    def _is_inherited(self) -> bool:
        return self._place[0] != this_process()

    def _start(self) -> None:
        if not self._is_started:
            self._is_started, _listeners[self._place] = True, self
            self._library.spawn(self._listen)

    def _listen(self) -> None:
        try:
            while self._callers:
                self._library.wait_readable(self._bell.fileno())
                for tag in list(self._callers) if self._is_inherited() else self._bell.take():
                    if (woken := self._callers.pop(tag, None)) is not None:
                        woken.release()
        finally:
            _listeners.pop(self._place, None)
