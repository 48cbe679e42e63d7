"""The blocking client."""

import copy
import threading
import time
import weakref
from collections.abc import Callable, Generator, Sequence
from contextlib import closing, suppress
from typing import Any, Self, TypeVar

import grpc

from shardroot._channels import Channels
from shardroot._operations import Partition
from shardroot._requests import Commit, Data, Get, Identity, Scan
from shardroot._results import Changes, Info, Page, Reads, Receipt, Versioned
from shardroot._routing import ROUTE_SECONDS
from shardroot._tls import Tls
from shardroot._transport import (
    Call,
    Closed,
    Collect,
    Done,
    Failure,
    Operation,
    Receive,
    Redial,
    Sleep,
    Step,
    Turn,
    advance,
    whole,
)

T = TypeVar("T")


class Client:
    """A client of one partition, which threads may share.

    `addrs` are any of the cluster's nodes, as HOST:PORT, in a list or joined by commas. `timeout`
    is the seconds that one request may take, with all its retries. With no `partition` it is 0,
    and requests are `Invalid` unless one of `addrs` belongs to that partition.
    """

    def __init__(
        self,
        addrs: str | Sequence[str],
        *,
        partition: int | None = None,
        timeout: float = 30,
        tls: Tls | None = None,
    ) -> None:
        self._partition = Partition(addrs, partition, timeout)
        self._channels: Channels[grpc.Channel] = Channels(grpc, tls)

    def partition(self, partition: int) -> Self:
        """A client of another partition. It shares this one's connections, and closes with it."""
        sibling = copy.copy(self)
        sibling._partition = self._partition.sibling(partition)
        return sibling

    def commit(self, commit: Commit, identity: Identity | None = None) -> Receipt:
        """Saves `commit` exactly once, or raises `Conflict`, `Refused` or `Unknown`."""
        return self._run(self._partition.commit(commit, identity))

    def get(self, shard: int, key: Data) -> Versioned | None:
        """One key's value, or None if it is absent."""
        return self._run(self._partition.get(shard, key))

    def scan(self, scan: Scan) -> Page:
        """`scan.limit` entries, unless the range ends first. A long scan spans several roots."""
        return self._run(self._partition.scan(scan))

    def read(self, reads: Sequence[Get | Scan]) -> Reads:
        """Reads any shards at one root. Here a scan ends at 1 MiB, with a cursor."""
        return self._run(self._partition.read(reads))

    def seq_at(self, time: float) -> int:
        """The `seq` that the partition had reached at `time`, in seconds since 1970."""
        return self._run(self._partition.seq_at(time))

    def seq_older_than(self, seconds: float) -> int:
        """A `seq` whose commits are all at least that old, whatever any clock says, for expiry."""
        return self._run(self._partition.seq_older_than(seconds))

    def info(self) -> Info:
        """The partition's root, shard count and leader."""
        return self._run(self._partition.info())

    def partitions(self) -> list[int]:
        """The numbers of the cluster's partitions."""
        return self._run(self._partition.partitions())

    def watch(self, after: int | str, shards: Sequence[int] = ()) -> Generator[Changes, None, None]:
        """Follows the commits after a `seq` or a cursor, without end, on `shards` or on all.

        While nothing changes, it yields an empty batch a few times a second.
        """
        with closing(self._partition.watch(after, shards)) as feed:
            while True:
                yield self._run(feed.next())

    def close(self) -> None:
        """Closes the connections. A commit that is under way may end as `Unknown`."""
        for channel in self._channels.retire():
            channel.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _run(self, operation: Operation[T]) -> T:
        channels = self._channels
        if channels.closed:
            raise Closed
        if channels.follower is None:
            args = (self._partition, weakref.ref(channels))
            channels.follower = follower = threading.Thread(target=_follow, args=args, daemon=True)
            follower.start()
        return _run(operation, channels)


def _follow(partition: Partition, alive: Callable[[], Channels[grpc.Channel] | None]) -> None:
    """Keeps the members known, until the client is closed or dropped."""
    while (channels := alive()) and not channels.closed:
        with suppress(Closed):
            _run(partition.refresh(), channels)
        for channel in channels.unused():
            channel.close()
        del channels
        time.sleep(ROUTE_SECONDS / 2)


def _run(operation: Operation[T], channels: Channels[grpc.Channel]) -> T:
    outcome = None
    with closing(operation):
        while not isinstance(step := advance(operation, outcome), Done):
            try:
                outcome = _perform(step, channels)
            except grpc.RpcError as error:
                outcome = Failure.of(error)
            except grpc.FutureCancelledError:
                outcome = Failure.cut_off()
            except (Failure, ValueError) as error:
                outcome = Closed() if channels.closed else error
    return step.value


def _perform(step: Step, channels: Channels[grpc.Channel]) -> Any:
    match step:
        case Call():
            with channels.start(step) as reply:
                return whole(reply)
        case Receive(stream, timeout):
            return next(stream.call, None) if timeout is None else _receive(stream.call, timeout)
        case Collect():
            return whole(step.stream.call.result())
        case Redial():
            return channels.redial(step.addr, step.may_work)
        case Turn():
            # Its caller's threads are the limit.
            return None
        case Sleep():
            return time.sleep(step.seconds)


def _receive(call: Any, timeout: float) -> Any:
    """gRPC can limit only a whole call, and not the wait for one of its replies."""
    timer = threading.Timer(timeout, call.cancel)
    timer.daemon = True
    timer.start()
    try:
        return next(call, None)
    except grpc.RpcError:
        if call.cancelled():
            raise Failure.silence(timeout) from None
        raise
    finally:
        timer.cancel()
