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
        # Where the stream got no first batch in time. Its name may still be being looked up.
        self._silent_at: str | None = None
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

    def _open(self, route: Route, timeout: float) -> Operation[store_pb2.ChangeBatch]:
        if self._stream is not None and self._silent_at == route.addr:
            self._stream.call.cancel()
        else:
            self.close()
        self._silent_at = None
        self._silence = max(SILENCE_SECONDS, timeout)
        header = self._router.header()
        request = store_pb2.WatchRequest(header=header, cursor=self._cursor, shards=self._shards)
        self._stream = stream = yield Call(
            route.addr, "Watch", request, store_pb2.ChangeBatch, None, succeeds=self._stream
        )
        try:
            return (yield from self._receive(stream, timeout))
        except Failure as failure:
            if failure.code == StatusCode.DEADLINE_EXCEEDED:
                self._silent_at = route.addr
            raise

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
