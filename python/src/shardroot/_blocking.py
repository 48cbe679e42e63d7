"""The blocking client."""

import time as clock
from collections.abc import Awaitable, Callable, Generator, Iterator, Sequence
from typing import ParamSpec, Self, TypeVar

from shardroot import _feed, _green
from shardroot._errors import Unknown
from shardroot._link import Handle, Request
from shardroot._native import Core, Pending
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
from shardroot._transaction import Transaction

T = TypeVar("T")
P = ParamSpec("P")


class Client(Handle):
    """A client of one partition, which threads may share.

    `addrs` are any of the cluster's nodes, as HOST:PORT, in a list or joined by commas. `timeout`
    is the seconds that one request may take, with all its retries. With no `partition` it is 0,
    and requests are `Invalid` unless one of `addrs` belongs to that partition.
    """

    def commit(self, commit: Commit, identity: Identity | None = None) -> Receipt:
        """Saves `commit` exactly once, or raises `Conflict`, `Refused` or `Unknown`."""
        return self._run(Core.commit, commit, identity_fields(identity))

    def transact(self, body: Callable[[Transaction], T]) -> T:
        """Has `body` read and fill a commit, and saves that if nothing that it read has changed.

        Otherwise it runs `body` again, until `timeout`. It gives what the last run gave or raised.
        """
        began = clock.monotonic()
        while True:
            run = Transaction(self.get)
            try:
                result = body(run)
            except Exception:
                # It may have seen keys that never were so at one time.
                if not run._reads or self._conclude(run, run._guards(), began):
                    raise
            else:
                if isinstance(result, Awaitable):
                    raise TypeError("`body` is asynchronous: give it to an AsyncClient")
                if receipt := self._conclude(run, run, began):
                    run.receipt = receipt
                    return result

    def erase(self) -> Receipt:
        """Deletes this group's keys, and compacts every copy. It needs the admin role."""
        return self._run(Core.erase)

    def identity(self, client: Data, number: int) -> Identity:
        """An identity of your own for this group or partition, with `born`. Record it first."""
        return self._run(Core.identity, encode(client), unsigned(number, "number", 64))

    def get(self, shard: Place, key: Data) -> Versioned | None:
        """One key's value, or None if it is absent."""
        return self._run(Core.get, place(shard), encode(key))

    def scan(self, scan: Scan) -> Page:
        """`scan.limit` entries, unless the range ends first. They are all from one root."""
        return self._run(Core.scan, read_fields(scan))

    def entries(self, scan: Scan) -> Iterator[Entry]:
        """Each entry of `scan`, up to its limit. Each page of them is from a root of its own."""
        left: Scan | None = scan
        while left:
            entries, rest = self._run(Core.entries, read_fields(left))
            yield from entries
            left = rest_of(left, rest)

    def groups(self, prefix: Data = b"") -> Iterator[bytes]:
        """The name of each group that has a key and begins with `prefix`, in no useful order."""
        self._check_lists(lanes=False)
        return self._names(encode(prefix))

    def lanes(self, prefix: Data = b"") -> Iterator[bytes]:
        """The same for the lanes of this client's group."""
        self._check_lists(lanes=True)
        return self._names(encode(prefix))

    def read(self, reads: Sequence[Get | Scan]) -> Reads:
        """Reads any shards at one root. Here a scan ends at 1 MiB, with a cursor."""
        return self._run(Core.read, list(map(read_fields, reads)))

    def seq_at(self, time: float) -> int:
        """The `seq` that the partition had reached at `time`, in seconds since 1970."""
        return self._run(Core.seq_at, time_micros(time), time_micros(clock.time()))

    def seq_older_than(self, seconds: float) -> int:
        """A `seq` whose commits are all at least that old, whatever any clock says, for expiry."""
        return self._run(Core.seq_older_than, age_micros(seconds))

    def info(self) -> Info:
        """The partition's root, shard count and leader."""
        return self._run(Core.info)

    def partitions(self) -> list[int]:
        """The numbers of the cluster's partitions."""
        return self._run(Core.partitions)

    def watch(
        self,
        after: int | str,
        shards: Sequence[int] | None = None,
        prefixes: Sequence[Data] | None = None,
    ) -> Generator[Changes, None, None]:
        """Follows the commits after a `seq` or a cursor, without end, on `shards` or on all.

        With `prefixes`, it has only the operations that may change a key under one of them.
        While nothing changes, it yields an empty batch a few times a second.
        """
        feed = _feed.of_shards(after, shards, prefixes)
        while True:
            yield feed.note(self._run(feed.next))

    def follow(
        self,
        after: str | None = None,
        *,
        lanes: Sequence[Data] | None = None,
        snapshot: bool = False,
    ) -> Generator[Events, None, None]:
        """Follows this client's group, or with none every group, without end and through moves.

        With no cursor it has every commit that is saved after its first batch. With `snapshot`, a
        group's keys come before its commits. While nothing changes, it yields empty batches.
        """
        feed = _feed.of_groups(after, lanes, snapshot)
        while True:
            yield feed.note(self._run(feed.next))

    def mirror(
        self, after: str | None = None, *, lanes: Sequence[Data] | None = None
    ) -> Generator[Updates, None, None]:
        """As `follow`, with one kind of event, for a copy that was kept up to the cursor `after`.

        It starts from a snapshot, does so again if it falls too far behind, and outlasts outages.
        """
        feed = _feed.of_copy(after, lanes)
        while True:
            yield feed.note(self._run(feed.next))

    def close(self) -> None:
        """Closes the connections. A commit that is under way may end as `Unknown`."""
        self._links.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _conclude(self, run: Transaction, commit: Commit, began: float) -> Receipt | None:
        try:
            verdict = self._run(Core.conclude, commit, run._reads, clock.monotonic() - began)
        except Unknown as unknown:
            run._explain(unknown)
            raise
        if isinstance(verdict, Receipt):
            return verdict
        clock.sleep(verdict)
        return None

    def _names(self, prefix: bytes) -> Iterator[bytes]:
        cursor: bytes | None = b""
        while cursor is not None:
            names, cursor = self._run(Core.names, prefix, cursor)
            yield from names

    def _run(self, request: Request[T, P], *args: P.args, **kwargs: P.kwargs) -> T:
        def send(pending: Pending[T]) -> None:
            core = self._links.current().core(self._partition, self._group)
            request(core, pending, *args, **kwargs)

        while library := _green.patched_by():
            try:
                return _green.wait_for(library, send)
            except _green.Forked:
                # A read may be sent again, by the child's own client.
                if request in (Core.commit, Core.conclude, Core.erase):
                    raise
        pending: Pending[T] = Pending()
        with pending:
            send(pending)
            while not pending.park():
                pass  # Signals' handlers run here.
        return pending.outcome()
