"""Waiting under gevent or eventlet, where callers share a thread and none may park it."""

import _thread
import select
import sys
import threading
from collections.abc import Callable
from inspect import isbuiltin
from itertools import count
from typing import Any, TypeVar

from shardroot._native import Bell, Pending
from shardroot._process import Process, this_process

T = TypeVar("T")

# A finalizer can hold up the listener, so each caller also looks for itself this often.
LOOK_SECONDS = 1.0
# Callers' tags begin above it.
NOBODY = 0

_listeners: dict[tuple[Process, int], "Listener"] = {}


def is_green() -> bool:
    """Whether threads and `select` are patched now, and other greenlets can still run."""
    return not (isbuiltin(_thread.get_ident) or isbuiltin(select.select) or sys.is_finalizing())


def wait_for(send: Callable[[Pending[T]], None]) -> T:
    """Sends a request, and lets this thread's other greenlets run until it is answered."""
    place = this_process(), threading.get_native_id()
    return (_listeners.get(place) or Listener(place)).wait_for(send)


class Listener:
    """A greenlet that wakes one thread's callers. It ends with the last, since the thread may."""

    def __init__(self, place: tuple[Process, int]) -> None:
        self._place, self._bell, self._tags = place, Bell(), count(NOBODY + 1)
        self._callers: dict[int, Any] = {}
        self._is_started = False

    def wait_for(self, send: Callable[[Pending[T]], None]) -> T:
        tag, woken = next(self._tags), threading.Lock()
        woken.acquire()
        pending: Pending[T] = Pending(self._bell, tag)
        try:
            self._callers[tag] = woken
            with pending:
                send(pending)
                self._start()
                while not pending.is_answered():
                    woken.acquire(timeout=LOOK_SECONDS)
        finally:
            self._callers.pop(tag, None)
            if not self._callers and self._place[0] == this_process():
                self._bell.ring(NOBODY)
        return pending.outcome()

    def _start(self) -> None:
        if not self._is_started:
            self._is_started, _listeners[self._place] = True, self
            _thread.start_new_thread(self._listen, ())

    def _listen(self) -> None:
        try:
            # A fork copies greenlets.
            while self._callers and self._hear() and self._place[0] == this_process():
                for tag in self._bell.take():
                    if woken := self._callers.pop(tag, None):
                        woken.release()
        finally:
            _listeners.pop(self._place, None)

    def _hear(self) -> object:
        # eventlet removes `poll`, and gevent's `select` takes no descriptor above 1,023.
        if not hasattr(select, "poll"):
            return select.select([self._bell], [], [])
        poll = select.poll()
        poll.register(self._bell, select.POLLIN)
        return poll.poll()
