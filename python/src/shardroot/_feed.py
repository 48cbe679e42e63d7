"""The change feed."""

from collections.abc import Sequence

from shardroot._native import Core, Feed, Pending
from shardroot._requests import Data, encode, unsigned
from shardroot._results import Changes


class Following:
    """A feed's place. In a forked child it goes on from there, on the child's own connection."""

    def __init__(self, after: int | str, shards: Sequence[int], prefixes: Sequence[Data]) -> None:
        if isinstance(prefixes, str | bytes):
            raise TypeError("prefixes must be a list")
        self._prefixes = list(map(encode, prefixes))
        self._cursor, self._shards = str(after), [unsigned(it, "shard") for it in shards]
        self._open: tuple[Core, Feed] | None = None

    def next(self, core: Core, pending: Pending[Changes]) -> None:
        if self._open is None or self._open[0] is not core:
            self._open = core, core.watch(self._cursor, self._shards, self._prefixes)
        core.next(pending, self._open[1])

    def note(self, changes: Changes) -> Changes:
        self._cursor = changes.cursor
        return changes
