"""One try of `transact`. The Rust client decides whether another follows."""

from collections.abc import Awaitable, Callable
from typing import Generic, TypeVar

from shardroot._errors import Unknown
from shardroot._requests import Commit, Data, Place
from shardroot._results import Receipt, Versioned

Found = TypeVar("Found")


class Try(Commit, Generic[Found]):
    """Each read is one of its first conditions, so it is guarded wherever it is sent."""

    #: Set once it is saved.
    receipt: Receipt | None = None

    def __init__(self, get: Callable[[Place, Data], Found]) -> None:
        super().__init__()
        self._get = get
        self._reads = 0

    def _note(self, shard: Place, key: Data, found: Versioned | None) -> Versioned | None:
        if found:
            self.if_version(shard, key, found.version)
        else:
            self.if_absent(shard, key)
        self._conditions.insert(self._reads, self._conditions.pop())
        self._reads += 1
        return found

    def _guards(self) -> Commit:
        """Only the conditions of its reads."""
        guards = Commit()
        guards._conditions = self._conditions[: self._reads]
        return guards

    def _explain(self, unknown: Unknown) -> None:
        """Gives `unknown` a plain copy of it, which has no client and so can be pickled."""
        copy = unknown.commit = Commit(skip_unchanged=self._skip_unchanged)
        copy._ops, copy._conditions = self._ops.copy(), self._conditions.copy()
        copy._letters = self._letters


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
