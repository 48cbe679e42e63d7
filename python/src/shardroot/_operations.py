"""Everything that a client can ask of a partition, as steps for a driver to perform."""

import copy
from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import replace
from typing import Any, Self

from google.protobuf.message import Message

from shardroot import _results
from shardroot._commits import Identities, Saving
from shardroot._errors import Error
from shardroot._requests import Commit, Data, Get, Identity, Scan, read_message
from shardroot._results import Changes, Head, Info, Page, Reads, Receipt, Versioned
from shardroot._routing import Cluster, Route, Router
from shardroot._transport import Call, Failure, Operation, Receive
from shardroot.v1 import node_pb2, read_pb2, store_pb2

# Thousands of years away in seconds, and long past in milliseconds. Taken as it is, such a time
# would make an expiry delete everything.
LATEST_TIME = 1e11


class Partition:
    """The operations on one partition."""

    def __init__(self, addrs: str | Sequence[str], partition: int | None, timeout: float) -> None:
        self._router = Cluster(addrs, timeout).router(partition)
        self._identities = Identities()

    def sibling(self, partition: int) -> Self:
        sibling = copy.copy(self)
        sibling._router = self._router.cluster.router(partition)
        return sibling

    def refresh(self) -> Operation[None]:
        return self._router.cluster.refresh()

    def commit(self, commit: Commit, identity: Identity | None) -> Operation[Receipt]:
        saving = self.group(identity)
        saving.add(commit)
        [outcome] = yield from saving.run()
        if isinstance(outcome, Error):
            raise outcome
        return outcome

    def group(self, identity: Identity | None = None) -> Saving:
        return Saving(self._router, self._identities, identity)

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
        return self._find_seq(max(0, round(time * 1e6)), None)

    def seq_older_than(self, seconds: float) -> Operation[int]:
        if not 0 <= seconds <= LATEST_TIME:
            raise ValueError(f"{seconds} is not an age: give seconds, from 0 up")
        return self._find_seq(0, round(seconds * 1e6))

    def _find_seq(self, time_micros: int, age_micros: int | None) -> Operation[int]:
        response = yield from self._call(
            "SeqAt",
            lambda: store_pb2.SeqAtRequest(
                header=self._router.header(), time_micros=time_micros, age_micros=age_micros
            ),
            store_pb2.SeqAtResponse,
        )
        return int(response.seq)

    def info(self) -> Operation[Info]:
        def attempt(route: Route, timeout: float) -> Operation[Info]:
            request = read_pb2.ReadRequest(header=self._router.header())
            head = (yield Call(route.addr, "Read", request, read_pb2.ReadResponse, timeout)).head
            origin = f"{route.info.store_id}.{route.info.epoch:x}"
            return Info(Head(head.seq, head.root), route.info.shards, route.addr, origin)

        return self._router.ask(attempt)

    def partitions(self) -> Operation[list[int]]:
        # The map is the whole cluster's, so it needs no partition to be named.
        named = self if self._router.is_meant else self.sibling(0)
        found = yield from named._call("Map", node_pb2.MapRequest, node_pb2.PartitionMap)
        self._router.cluster.learn_map(found)
        return [partition.id for partition in found.partitions] or [0]

    def watch(self, after: int | str, shards: Sequence[int]) -> "Feed":
        return Feed(self._router, str(after), shards)

    def _read(self, reads: Sequence[Get | Scan]) -> Operation[read_pb2.ReadResponse]:
        messages = [read_message(read) for read in reads]
        response: read_pb2.ReadResponse = yield from self._call(
            "Read",
            lambda: read_pb2.ReadRequest(header=self._router.header(), reads=messages),
            read_pb2.ReadResponse,
        )
        self._router.saw(response.head.seq)
        return response

    def _call(
        self, method: str, request: Callable[[], Message], reply: type[Message]
    ) -> Operation[Any]:
        def attempt(route: Route, timeout: float) -> Operation[Any]:
            return (yield Call(route.addr, method, request(), reply, timeout))

        return self._router.ask(attempt)


class Feed:
    """The change feed. After a failure it goes on from its cursor, on whichever node leads."""

    def __init__(self, router: Router, cursor: str, shards: Sequence[int]) -> None:
        self._router = router
        self._cursor = cursor
        self._shards = shards
        self._stream: Any = None

    def next(self) -> Operation[Changes]:
        batch = None
        while batch is None:
            if self._stream is None:
                batch = yield from self._router.ask(self._open)
                continue
            # The refresh in the background may come up to half a period late.
            yield from self._router.refresh()
            # If a failure lasts, opening the stream again reports it.
            with suppress(Failure):
                batch = yield Receive(self._stream)
            if batch is None:
                self.close()
        self._cursor = batch.cursor
        return _results.changes(batch)

    def close(self) -> None:
        if self._stream is not None:
            self._stream.cancel()
            self._stream = None

    def _open(self, route: Route, _timeout: float) -> Operation[store_pb2.ChangeBatch | None]:
        header = self._router.header()
        request = store_pb2.WatchRequest(header=header, cursor=self._cursor, shards=self._shards)
        self._stream = yield Call(route.addr, "Watch", request, store_pb2.ChangeBatch, None)
        first: store_pb2.ChangeBatch | None = yield Receive(self._stream)
        return first
