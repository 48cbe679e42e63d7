"""The asyncio client."""

import asyncio
import copy
import weakref
from collections import defaultdict
from collections.abc import AsyncGenerator, Callable, Hashable, Sequence
from contextlib import ExitStack, closing
from typing import Any, Self, TypeVar

import grpc

from shardroot._channels import Channels
from shardroot._errors import Unavailable
from shardroot._gathering import Gathering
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

# How many requests of one line may be under way. Their tries run out of time while the event loop
# serves the others, so with many more, retries would crowd out the answers.
TURNS = 512
Lines = defaultdict[Hashable, asyncio.Semaphore]


class AsyncClient:
    """`Client` for asyncio, which the tasks of one event loop may share.

    A commit that is cancelled may still be saved. To be able to find out, give it an identity.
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
        self._channels: Channels[grpc.aio.Channel] = Channels(grpc.aio, tls)
        self._gathering = Gathering()
        self._lines: Lines = defaultdict(lambda: asyncio.Semaphore(TURNS))

    def partition(self, partition: int) -> Self:
        """See `Client.partition`."""
        sibling = copy.copy(self)
        sibling._partition = self._partition.sibling(partition)
        sibling._gathering = Gathering()
        return sibling

    async def commit(self, commit: Commit, identity: Identity | None = None) -> Receipt:
        """See `Client.commit`. Those with no `identity` that tasks make together share a call."""
        if identity is None:
            return await self._gathering.add(commit, self._partition.group, self._run)
        return await self._gathering.add_alone(commit, self._partition.group(identity), self._run)

    async def get(self, shard: int, key: Data) -> Versioned | None:
        """See `Client.get`."""
        return await self._run(self._partition.get(shard, key))

    async def scan(self, scan: Scan) -> Page:
        """See `Client.scan`."""
        return await self._run(self._partition.scan(scan))

    async def read(self, reads: Sequence[Get | Scan]) -> Reads:
        """See `Client.read`."""
        return await self._run(self._partition.read(reads))

    async def seq_at(self, time: float) -> int:
        """See `Client.seq_at`."""
        return await self._run(self._partition.seq_at(time))

    async def seq_older_than(self, seconds: float) -> int:
        """See `Client.seq_older_than`."""
        return await self._run(self._partition.seq_older_than(seconds))

    async def info(self) -> Info:
        """See `Client.info`."""
        return await self._run(self._partition.info())

    async def partitions(self) -> list[int]:
        """See `Client.partitions`."""
        return await self._run(self._partition.partitions())

    async def watch(
        self, after: int | str, shards: Sequence[int] = ()
    ) -> AsyncGenerator[Changes, None]:
        """See `Client.watch`."""
        with closing(self._partition.watch(after, shards)) as feed:
            while True:
                yield await self._run(feed.next())

    async def close(self) -> None:
        """See `Client.close`."""
        if self._channels.follower:
            self._channels.follower.cancel()
        for channel in self._channels.retire():
            await channel.close()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def _run(self, operation: Operation[T]) -> T:
        channels = self._channels
        if channels.closed:
            raise Closed
        if channels.follower is None:
            channels.follower = asyncio.create_task(_follow(self._partition, weakref.ref(channels)))
        return await _run(operation, channels, self._lines)


async def _follow(
    partition: Partition, alive: Callable[[], Channels[grpc.aio.Channel] | None]
) -> None:
    """Keeps the members known, until it is cancelled or the client is dropped."""
    while channels := alive():
        await _run(partition.refresh(), channels, Lines())
        for channel in channels.unused():
            await channel.close()
        del channels
        await asyncio.sleep(ROUTE_SECONDS / 2)


async def _run(operation: Operation[T], channels: Channels[grpc.aio.Channel], lines: Lines) -> T:
    outcome: object = None
    task = asyncio.current_task()
    assert task is not None
    cancels = task.cancelling()
    with closing(operation), ExitStack() as turn:
        if cancels:
            # One may have yet to be delivered, and below it would pass for a channel's.
            await asyncio.sleep(0)
        while not isinstance(step := advance(operation, outcome), Done):
            try:
                if isinstance(step, Turn):
                    # One with several requests, as a long scan, queues again for each.
                    turn.close()
                    outcome = await _wait(line := lines[step.line], step.seconds)
                    turn.callback(line.release)
                else:
                    outcome = await _perform(step, channels)
            except grpc.RpcError as error:
                outcome = Failure.of(error)
            except (Failure, Closed, Unavailable) as error:
                outcome = error
            except asyncio.CancelledError:
                # A channel that closes cancels its calls, and that is not the caller's doing.
                if task.cancelling() > cancels:
                    raise
                outcome = Failure.cut_off()
    return step.value


async def _wait(line: asyncio.Semaphore, seconds: float) -> bool:
    try:
        async with asyncio.timeout(seconds if line.locked() else None):
            return await line.acquire()
    except TimeoutError:
        raise Unavailable(
            f"no turn within {seconds:.3g} s (it waited behind this client's other requests): "
            "start fewer at once, and check `shardroot status`"
        ) from None


async def _perform(step: Step, channels: Channels[grpc.aio.Channel]) -> Any:
    match step:
        case Call():
            with channels.start(step) as call:
                return call if step.gives_stream else whole(await call)
        case Receive(stream, timeout):
            try:
                async with asyncio.timeout(timeout):
                    reply = await stream.call.read()
            except TimeoutError:
                raise Failure.silence(timeout or 0) from None
            return None if reply is grpc.aio.EOF else reply
        case Collect():
            return whole(await step.stream.call)
        case Redial():
            return channels.redial(step.addr, step.may_work)
        case Sleep():
            return await asyncio.sleep(step.seconds)
