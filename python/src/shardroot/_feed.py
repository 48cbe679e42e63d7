"""The change feed."""

from collections.abc import Sequence

from grpc import StatusCode

from shardroot import _results
from shardroot._results import Changes
from shardroot._routing import Route, Router
from shardroot._transport import Call, Failure, Operation, Receive, Stream
from shardroot.v1 import store_pb2

# An idle feed sends four batches a second.
SILENCE_SECONDS = 2.0


class Feed:
    """After a failure it goes on from its cursor, on whichever node leads."""

    def __init__(self, router: Router, is_named: bool, cursor: str, shards: Sequence[int]) -> None:
        self._router, self._is_named = router, is_named
        self._cursor = cursor
        self._shards = list(shards)
        self._stream: Stream | None = None
        # The last tries that got no first batch in time, and where they went. Each connection
        # may be dead, or still be looking its name up, so two take turns.
        self._silent: list[tuple[str, Stream]] = []
        # It grows to the time that a batch has needed, as a large one does on a slow link.
        self._silence = SILENCE_SECONDS

    def next(self) -> Operation[Changes]:
        batch = None
        if self._stream is not None:
            self._router.check()
            # The refresh in the background may come up to half a period late.
            yield from self._router.refresh()
            try:
                batch = yield from self._receive(self._stream, self._silence)
            except Failure:
                # If the failure lasts, opening the stream again reports it.
                self.close()
        if batch is None:
            batch = yield from self._router.ask(self._open, self._is_named)
        changes = _results.changes(batch)
        self._router.saw(_seq_of(batch.cursor))
        self._cursor = batch.cursor
        return changes

    def close(self) -> None:
        if self._stream is not None:
            self._stream.cancel()
            self._stream = None
        self._drop_silent()

    def _drop_silent(self) -> None:
        while self._silent:
            self._silent.pop()[1].cancel()

    def _open(self, route: Route, timeout: float) -> Operation[store_pb2.ChangeBatch]:
        if self._stream is not None or any(addr != route.addr for addr, _ in self._silent):
            self.close()
        self._stream = self._silent.pop(0)[1] if len(self._silent) == 2 else None
        self._silence = max(SILENCE_SECONDS, timeout)
        header = self._router.header()
        request = store_pb2.WatchRequest(header=header, cursor=self._cursor, shards=self._shards)
        self._stream = stream = yield Call(
            route.addr, "Watch", request, store_pb2.ChangeBatch, None, succeeds=self._stream
        )
        try:
            batch = yield from self._receive(stream, timeout)
        except Failure as failure:
            if failure.code == StatusCode.DEADLINE_EXCEEDED:
                stream.call.cancel()
                self._silent.append((route.addr, stream))
                self._stream = None
            raise
        self._drop_silent()
        return batch

    def _receive(self, stream: Stream, timeout: float) -> Operation[store_pb2.ChangeBatch]:
        batch: store_pb2.ChangeBatch | None = yield Receive(stream, timeout)
        if batch is None:
            raise Failure("the feed ended", StatusCode.UNAVAILABLE, {})
        skips = batch.HasField("after_seq") and batch.after_seq != _seq_of(self._cursor)
        if skips or not batch.cursor:
            raise Failure.garbled("a batch does not follow the one before")
        return batch


def _seq_of(cursor: str) -> int:
    return int(cursor.partition("@")[0])
