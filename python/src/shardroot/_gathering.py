"""Gathers the commits of one turn of the event loop into groups.

A gRPC call costs Python several times what a commit does. A group's task first runs in the next
turn, so a commit waits for no timer, and one that comes alone goes alone.
"""

import asyncio
from collections.abc import Awaitable, Callable
from functools import partial

from shardroot._commits import Outcome, Saving
from shardroot._errors import Error
from shardroot._requests import Commit
from shardroot._results import Receipt
from shardroot._transport import Operation

Run = Callable[[Operation[list[Outcome]]], Awaitable[list[Outcome]]]
Waiters = list[asyncio.Future[Receipt]]


class _Waiter(asyncio.Future[Receipt]):
    """It withdraws its commit as it is cancelled, so before its caller can make another."""

    def __init__(self, group: Saving, at: int) -> None:
        super().__init__()
        self._group, self._at = group, at

    def cancel(self, msg: object = None) -> bool:
        self._group.withdraw(self._at)
        return super().cancel(msg)


class Gathering:
    """The groups of one partition."""

    def __init__(self) -> None:
        # The group that still takes commits.
        self._open: Saving | None = None
        self._waiters: Waiters = []
        # The event loop keeps only weak references to these.
        self._tasks: set[asyncio.Task[list[Outcome]]] = set()

    def add(self, commit: Commit, new: Callable[[], Saving], run: Run) -> asyncio.Future[Receipt]:
        """Gives the commit's future. Cancelling it ends its tries, and no others."""
        if self._open is None or not self._open.add(commit):
            group = new()
            group.add(commit)
            self._open, self._waiters = group, []
            self._start(group, self._waiters, run)
        waiter = _Waiter(self._open, len(self._waiters))
        self._waiters.append(waiter)
        return waiter

    def add_alone(self, commit: Commit, group: Saving, run: Run) -> asyncio.Future[Receipt]:
        """The same for a commit that has `group` to itself."""
        group.add(commit)
        waiter = _Waiter(group, 0)
        task = self._start(group, [waiter], run)
        waiter.add_done_callback(lambda _: task.cancel())
        return waiter

    def _start(self, group: Saving, waiters: Waiters, run: Run) -> asyncio.Task[list[Outcome]]:
        task = asyncio.create_task(self._save(group, run))
        self._tasks.add(task)
        task.add_done_callback(partial(self._answer, group, waiters))
        return task

    async def _save(self, group: Saving, run: Run) -> list[Outcome]:
        # A loop with eager tasks starts this one at once.
        await asyncio.sleep(0)
        self._close(group)
        return await run(group.run())

    def _close(self, group: Saving) -> None:
        if self._open is group:
            self._open = None

    def _answer(self, group: Saving, waiters: Waiters, task: asyncio.Task[list[Outcome]]) -> None:
        self._close(group)
        self._tasks.remove(task)
        for at, waiter in enumerate(waiters):
            if waiter.cancelled() or task.cancelled():
                waiter.cancel()
            elif error := task.exception():
                waiter.set_exception(error)
            elif isinstance(outcome := task.result()[at], Error):
                waiter.set_exception(outcome)
            else:
                waiter.set_result(outcome)
