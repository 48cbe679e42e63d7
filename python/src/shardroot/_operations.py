"""Everything that a client can ask of a partition, as steps for a driver to perform."""

import copy
import time as clock
from collections.abc import Callable, Sequence
from dataclasses import replace
from operator import index
from typing import Any, Self, TypeVar

from google.protobuf.message import Message
from grpc import StatusCode

from shardroot import _results
from shardroot._cluster import Astray, Cluster
from shardroot._commits import Saving, Sender
from shardroot._errors import Error
from shardroot._feed import Feed
from shardroot._requests import Commit, Data, Get, Identity, Scan, read_message
from shardroot._results import Head, Info, Page, Reads, Receipt, Versioned
from shardroot._routing import Attempt, Route, Router
from shardroot._transport import Call, Failure, Operation
from shardroot.v1 import node_pb2, read_pb2, store_pb2

T = TypeVar("T")

# Thousands of years away in seconds, and long past in milliseconds. Taken as it is, such a time
# would make an expiry delete everything.
LATEST_TIME = 1e11
# An answer by date that comes within this is taken as it is.
PROMPT_SECONDS = 0.25


class Partition:
    """The operations on one partition."""

    def __init__(self, addrs: str | Sequence[str], partition: int | None, timeout: float) -> None:
        self._cluster = Cluster(addrs, timeout)
        # By partition. Siblings share them.
        self._senders: dict[int, Sender] = {}
        self._choose(partition)

    def sibling(self, partition: int) -> Self:
        sibling = copy.copy(self)
        sibling._choose(index(partition))
        return sibling

    def _choose(self, named: int | None) -> None:
        if not 0 <= (number := 0 if named is None else index(named)) < 1 << 32:
            raise ValueError(f"there is no partition {number}")
        self._sender = self._senders.setdefault(number, Sender(Router(self._cluster, number)))
        self._router, self._is_named = self._sender.router, named is not None

    def refresh(self) -> Operation[None]:
        """Follows each partition's members, or an idle client would know only retired nodes."""
        for sender in list(self._senders.values()):
            yield from sender.router.refresh()

    def commit(self, commit: Commit, identity: Identity | None) -> Operation[Receipt]:
        saving = self.group(identity)
        saving.add(commit)
        [outcome] = yield from saving.run()
        if isinstance(outcome, Error):
            raise outcome
        return outcome

    def group(self, identity: Identity | None = None) -> Saving:
        return Saving(self._sender, self._is_named, identity)

    def get(self, shard: int, key: Data) -> Operation[Versioned | None]:
        response = yield from self._read([Get(shard, key)])
        return _results.versioned(response.answers[0].value)

    def scan(self, scan: Scan) -> Operation[Page]:
        entries = []
        while True:
            page = _results.page((yield from self._read([scan])).answers[0].page)
            entries += page.entries
            left = None if scan.limit is None else scan.limit - len(page.entries)
            if page.cursor is None or left == 0:
                return Page(entries, page.cursor)
            scan = replace(scan, cursor=page.cursor, limit=left)

    def read(self, reads: Sequence[Get | Scan]) -> Operation[Reads]:
        response = yield from self._read(reads)
        results = [
            _results.page(answer.page)
            if answer.HasField("page")
            else _results.versioned(answer.value)
            for answer in response.answers
        ]
        return Reads(Head(response.head.seq, response.head.root), results)

    def seq_at(self, time: float) -> Operation[int]:
        if time > LATEST_TIME:
            raise ValueError(f"{time} is not a time: give seconds since 1970, not milliseconds")
        return self._find_date(max(0, time))

    def seq_older_than(self, seconds: float) -> Operation[int]:
        if not 0 <= seconds <= LATEST_TIME:
            raise ValueError(f"{seconds} is not an age: give seconds, from 0 up")
        asked = store_pb2.SeqAtRequest(age_micros=round(seconds * 1e6))
        return self._ask(lambda route, timeout: self._find_seq(route, timeout, asked))

    def _find_date(self, time: float) -> Operation[int]:
        # With the age, the node need not believe a date from a clock that is ahead. It counts the
        # age back from when it answers, so a slow answer may be late, and is asked for again. A
        # delay that repeats is added to the age.
        allowed = took = 0.0

        def attempt(route: Route, timeout: float) -> Operation[int]:
            nonlocal allowed, took
            sent, age = clock.monotonic(), max(0, clock.time() - time + allowed)
            asked = store_pb2.SeqAtRequest(
                time_micros=round(time * 1e6), time_ago_micros=round(age * 1e6)
            )
            seq = yield from self._find_seq(route, timeout, asked)
            earlier, took = took, clock.monotonic() - sent
            if took > allowed + PROMPT_SECONDS:
                allowed = max(allowed, min(earlier, took))
                raise Failure("its answer was too slow to rely on", StatusCode.UNAVAILABLE, {})
            return seq

        return self._ask(attempt)

    def _find_seq(
        self, route: Route, timeout: float, asked: store_pb2.SeqAtRequest
    ) -> Operation[int]:
        asked.header.CopyFrom(self._router.header())
        response = yield Call(route.addr, "SeqAt", asked, store_pb2.SeqAtResponse, timeout)
        self._router.saw(response.seq)
        return int(response.seq)

    def info(self) -> Operation[Info]:
        def attempt(route: Route, timeout: float) -> Operation[Info]:
            head = (yield from self._read_once(route, timeout, [])).head
            origin = f"{route.info.store_id}.{route.info.epoch:x}"
            return Info(
                Head(head.seq, head.root), route.info.shards, route.addr, origin, route.info.fence
            )

        return self._ask(attempt)

    def partitions(self) -> Operation[list[int]]:
        def attempt(route: Route, timeout: float) -> Operation[list[int]]:
            request = node_pb2.MapRequest()
            self._cluster.merge(
                (yield Call(route.addr, "Map", request, node_pb2.PartitionMap, timeout))
            )
            if route.info.members and not self._cluster.map:
                raise Astray("it has yet to fetch the map")
            return sorted(self._cluster.map) or [0]

        # The map is the whole cluster's, so it needs no partition to be named.
        return self._router.ask(attempt, is_named=True)

    def watch(self, after: int | str, shards: Sequence[int]) -> Feed:
        return Feed(self._router, self._is_named, str(after), shards)

    def _read(self, reads: Sequence[Get | Scan]) -> Operation[read_pb2.ReadResponse]:
        messages = [read_message(read) for read in reads]
        return self._ask(lambda route, timeout: self._read_once(route, timeout, messages))

    def _read_once(
        self, route: Route, timeout: float, reads: list[read_pb2.Read]
    ) -> Operation[read_pb2.ReadResponse]:
        request = read_pb2.ReadRequest(header=self._router.header(), reads=reads)
        response: read_pb2.ReadResponse = yield Call(
            route.addr, "Read", request, read_pb2.ReadResponse, timeout
        )
        if len(response.head.root) != _results.ROOT_BYTES or len(response.answers) != len(reads):
            raise Failure.garbled("a reply does not fit its read")
        self._router.saw(response.head.seq)
        return response

    def _call(
        self, method: str, request: Callable[[], Message], reply: type[Message]
    ) -> Operation[Any]:
        def attempt(route: Route, timeout: float) -> Operation[Any]:
            return (yield Call(route.addr, method, request(), reply, timeout))

        return self._ask(attempt)

    def _ask(self, attempt: Attempt[T]) -> Operation[T]:
        return self._router.ask(attempt, self._is_named)
