"""The asyncio client."""

import asyncio
import time as clock
from collections.abc import AsyncGenerator, AsyncIterator, Awaitable, Callable, Sequence
from typing import ParamSpec, Self, TypeVar

from shardroot import _feed
from shardroot._errors import Unknown
from shardroot._link import Handle, Request
from shardroot._native import Core
from shardroot._requests import (
    Commit,
    Data,
    Get,
    Identity,
    Place,
    Scan,
    age_micros,
    encode,
    identity_fields,
    place,
    read_fields,
    rest_of,
    time_micros,
    unsigned,
)
from shardroot._results import (
    Changes,
    Entry,
    Events,
    Info,
    Page,
    Reads,
    Receipt,
    Updates,
    Versioned,
)
from shardroot._transaction import AsyncTransaction

T = TypeVar("T")
P = ParamSpec("P")


class AsyncClient(Handle):
    """`Client` for asyncio, which the tasks of one event loop may share.

    A commit that is cancelled may still be saved. To be able to find out, give it an identity.
    """

    async def commit(self, commit: Commit, identity: Identity | None = None) -> Receipt:
        """See `Client.commit`."""
        return await self._run(Core.commit, commit, identity_fields(identity))

    async def transact(self, body: Callable[[AsyncTransaction], Awaitable[T]]) -> T:
        """See `Client.transact`."""
        began = clock.monotonic()
        while True:
            run = AsyncTransaction(self.get)
            try:
                result = await body(run)
            except Exception:
                # It may have seen keys that never were so at one time.
                if not run._reads or await self._conclude(run, run._guards(), began):
                    raise
            else:
                if receipt := await self._conclude(run, run, began):
                    run.receipt = receipt
                    return result

    async def erase(self) -> Receipt:
        """See `Client.erase`."""
        return await self._run(Core.erase)

    async def identity(self, client: Data, number: int) -> Identity:
        """See `Client.identity`."""
        return await self._run(Core.identity, encode(client), unsigned(number, "number", 64))

    async def get(self, shard: Place, key: Data) -> Versioned | None:
        """See `Client.get`."""
        return await self._run(Core.get, place(shard), encode(key))

    async def scan(self, scan: Scan) -> Page:
        """See `Client.scan`."""
        return await self._run(Core.scan, read_fields(scan))

    async def entries(self, scan: Scan) -> AsyncIterator[Entry]:
        """See `Client.entries`."""
        left: Scan | None = scan
        while left:
            entries, rest = await self._run(Core.entries, read_fields(left))
            for it in entries:
                yield it
            left = rest_of(left, rest)

    def groups(self, prefix: Data = b"") -> AsyncIterator[bytes]:
        """See `Client.groups`."""
        self._check_lists(lanes=False)
        return self._names(encode(prefix))

    def lanes(self, prefix: Data = b"") -> AsyncIterator[bytes]:
        """See `Client.lanes`."""
        self._check_lists(lanes=True)
        return self._names(encode(prefix))

    async def read(self, reads: Sequence[Get | Scan]) -> Reads:
        """See `Client.read`."""
        return await self._run(Core.read, list(map(read_fields, reads)))

    async def seq_at(self, time: float) -> int:
        """See `Client.seq_at`."""
        return await self._run(Core.seq_at, time_micros(time), time_micros(clock.time()))

    async def seq_older_than(self, seconds: float) -> int:
        """See `Client.seq_older_than`."""
        return await self._run(Core.seq_older_than, age_micros(seconds))

    async def info(self) -> Info:
        """See `Client.info`."""
        return await self._run(Core.info)

    async def partitions(self) -> list[int]:
        """See `Client.partitions`."""
        return await self._run(Core.partitions)

    def watch(
        self,
        after: int | str,
        shards: Sequence[int] | None = None,
        prefixes: Sequence[Data] | None = None,
    ) -> AsyncGenerator[Changes, None]:
        """See `Client.watch`."""
        feed = _feed.of_shards(after, shards, prefixes)
        return _feed.AsyncBatches(feed, lambda: self._run(feed.next))

    def follow(
        self,
        after: str | None = None,
        *,
        lanes: Sequence[Data] | None = None,
        snapshot: bool = False,
    ) -> AsyncGenerator[Events, None]:
        """See `Client.follow`."""
        feed = _feed.of_groups(after, lanes, snapshot)
        return _feed.AsyncBatches(feed, lambda: self._run(feed.next))

    def mirror(
        self, after: str | None = None, *, lanes: Sequence[Data] | None = None
    ) -> AsyncGenerator[Updates, None]:
        """See `Client.mirror`."""
        feed = _feed.of_copy(after, lanes)
        return _feed.AsyncBatches(feed, lambda: self._run(feed.next))

    async def close(self) -> None:
        """See `Client.close`."""
        self._links.close()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def _conclude(
        self, run: AsyncTransaction, commit: Commit, began: float
    ) -> Receipt | None:
        try:
            verdict = await self._run(Core.conclude, commit, run._reads, clock.monotonic() - began)
        except Unknown as unknown:
            run._explain(unknown)
            raise
        if isinstance(verdict, Receipt):
            return verdict
        await asyncio.sleep(verdict)
        return None

    async def _names(self, prefix: bytes) -> AsyncIterator[bytes]:
        cursor: bytes | None = b""
        while cursor is not None:
            names, cursor = await self._run(Core.names, prefix, cursor)
            for it in names:
                yield it

    def _run(self, request: Request[T, P], *args: P.args, **kwargs: P.kwargs) -> Awaitable[T]:
        link = self._links.current()
        core = link.core(self._partition, self._group)
        return link.wait_for(lambda pending: request(core, pending, *args, **kwargs))
