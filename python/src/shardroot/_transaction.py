"""One try of `transact`. The Rust client decides whether another follows."""

from collections.abc import Awaitable, Callable
from typing import Generic, TypeVar

from shardroot._requests import Commit, Data, Place, Seen, encode, place
from shardroot._results import Receipt, Versioned

Found = TypeVar("Found")


class Try(Commit, Generic[Found]):
    #: Set once it is saved.
    receipt: Receipt | None = None

    def __init__(self, get: Callable[[Place, Data], Found]) -> None:
        super().__init__()
        self._get = get
        self._seen: list[Seen] = []

    def _note(self, shard: Place, key: Data, found: Versioned | None) -> Versioned | None:
        self._seen.append((place(shard), encode(key), found.version if found else None))
        return found


class Transaction(Try[Versioned | None]):
    """A `Commit` that is saved only if each key that it has read is still as it was."""

    def get(self, shard: Place, key: Data) -> Versioned | None:
        """One key's value, without this transaction's own operations, which apply at its end."""
        return self._note(shard, key, self._get(shard, key))


class AsyncTransaction(Try[Awaitable[Versioned | None]]):
    """`Transaction` for asyncio."""

    async def get(self, shard: Place, key: Data) -> Versioned | None:
        """See `Transaction.get`."""
        return self._note(shard, key, await self._get(shard, key))
