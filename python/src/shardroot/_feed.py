"""The change feed."""

import asyncio
from collections.abc import AsyncGenerator, Awaitable, Callable, Sequence
from typing import Any, Generic, NoReturn, TypeVar

from shardroot._errors import Invalid
from shardroot._native import Core, Feed, Pending
from shardroot._process import Process, this_process
from shardroot._requests import Data, encode, unsigned
from shardroot._results import Changes, Events, Updates

Batch = TypeVar("Batch", Changes, Events, Updates)
Name = TypeVar("Name")


class Following(Generic[Batch]):
    """A feed's place. In a forked child it goes on from there, on the child's own connection."""

    def __init__(self, start: Callable[[Core, str | None], Feed]) -> None:
        self._start = start
        self._cursor: str | None = None
        self._open: tuple[Process, Feed] | None = None

    def next(self, core: Core, pending: Pending[Batch]) -> None:
        if self._open is None or self._open[0] != this_process():
            self._open = this_process(), self._start(core, self._cursor)
        core.next(pending, self._open[1])

    def note(self, batch: Batch) -> Batch:
        self._cursor = batch.cursor
        return batch

    def hang_up(self) -> None:
        """Drops any batch that is on its way. The next follows the last that was noted."""
        self._open = None


class AsyncBatches(AsyncGenerator[Batch, None]):
    """A feed that outlives a cancelled wait, which would end a real generator in silence.

    The request that was under way goes on, and the next wait gets its batch. So however short the
    waits are, the feed gets on.
    """

    def __init__(self, feed: Following[Batch], fetch: Callable[[], Awaitable[Batch]]) -> None:
        self._feed: Following[Batch] = feed
        self._fetch: Callable[[], Awaitable[Batch]] = fetch
        self._is_closed = self._is_waiting = False
        self._request: asyncio.Future[Batch] | None = None

    async def asend(self, value: None) -> Batch:
        if self._is_closed:
            raise StopAsyncIteration
        if self._is_waiting:
            raise RuntimeError("another task is already waiting for this feed")
        self._is_waiting = True
        try:
            request = self._next_request()
            if not request.done():
                await asyncio.wait([request])
        finally:
            self._is_waiting = False
        if request.cancelled() or request.exception():
            self._hang_up()
        self._request = None
        if self._is_closed:
            raise StopAsyncIteration
        return self._feed.note(request.result())

    def _next_request(self) -> asyncio.Future[Batch]:
        old = self._request
        if old and (old.cancelled() or old.get_loop() is not asyncio.get_running_loop()):
            self._hang_up()
        if self._request is None:
            self._request = asyncio.ensure_future(self._fetch())
            # Nobody may come for its error.
            self._request.add_done_callback(lambda it: it.cancelled() or it.exception())
        return self._request

    def _hang_up(self) -> None:
        request, self._request = self._request, None
        if request and not request.get_loop().is_closed():
            request.cancel()
        self._feed.hang_up()

    async def athrow(self, typ: Any, val: Any = None, tb: Any = None) -> NoReturn:
        self._is_closed = True
        self._hang_up()
        raise val or typ


def of_shards(
    after: int | str, shards: Sequence[int] | None, prefixes: Sequence[Data] | None
) -> Following[Changes]:
    keys = list(map(encode, _chosen(prefixes, "prefixes")))
    numbers = [unsigned(it, "shard") for it in _chosen(shards, "shards")]
    return Following(lambda core, cursor: core.watch(cursor or str(after), numbers, keys))


def of_groups(after: str | None, lanes: Sequence[Data] | None, snapshot: bool) -> Following[Events]:
    names = list(map(encode, _chosen(lanes, "lanes")))
    return Following(lambda core, cursor: core.follow(cursor or after, names, snapshot))


def of_copy(after: str | None, lanes: Sequence[Data] | None) -> Following[Updates]:
    names = list(map(encode, _chosen(lanes, "lanes")))
    return Following(lambda core, cursor: core.mirror(cursor or after, names))


def _chosen(names: Sequence[Name] | None, what: str) -> list[Name]:
    """To a node an empty list means all, which its caller may not."""
    if names is None:
        return []
    if isinstance(names, str | bytes):
        raise TypeError(f"{what} must be a list")
    if not (chosen := list(names)):
        raise Invalid(f"{what} is empty: name some, or leave it out for all")
    return chosen
