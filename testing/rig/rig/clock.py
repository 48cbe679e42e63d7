"""The run's time: seconds from the start of the load, the same on every machine.

One machine starts the count, and each other asks for it once and then counts on by its monotonic
clock. So no machine's wall clock matters, however far off it is and however it jumps.
"""

import asyncio
import contextlib
import random
import socket
import time
from dataclasses import dataclass

from .plan import Plan, listen_host

# An answer that took longer is not used, so two machines differ by at most this for each hop.
PATIENCE = 0.05
# Two readings of the wall clock's offset that differ by less are the same.
JUMP = 0.01


@dataclass(frozen=True)
class Clock:
    """`zero` is the monotonic time at which the load starts."""

    zero: float

    def now(self) -> float:
        """Give the run's time."""
        return time.monotonic() - self.zero

    async def until(self, when: float) -> None:
        """Wait for a time, unless it has passed."""
        await asyncio.sleep(when - self.now())

    def wall_offset(self) -> float:
        """Give what this machine's wall clock would read at the start of the load."""
        while True:
            before, wall, after = self.now(), time.time(), self.now()
            if after - before < JUMP / 10:
                return wall - before


class Stamps:
    """Turns the wall times in one program's lines into the run's time, across jumps."""

    def __init__(self, offset: float) -> None:
        self._offsets = [offset]

    def convert(self, wall: float, offset: float, now: float) -> float:
        """Convert the next line's stamp, given the wall clock's present offset.

        A line may be from before a jump. Of the times that it could mean, this takes the latest
        that has come, so a doubt counts against an observer and never for it.
        """
        if abs(offset - self._offsets[-1]) > JUMP:
            self._offsets.append(offset)
        past = [each for each in self._offsets if wall - each <= now + JUMP]
        if not past:
            return now
        chosen = min(past)
        self._offsets = self._offsets[self._offsets.index(chosen) :]
        return wall - chosen


async def agree(plan: Plan, host: str) -> Clock:
    """Learn the time from any machine that knows it. If none does, the first one starts it."""
    others = [other for other in plan.machines if other != host]
    while True:
        for other in [plan.admin, *random.sample(others, min(len(others), 8))]:
            if other != host and (answer := await _ask(plan, other)):
                return answer[0]
        if host == plan.admin:
            return Clock(time.monotonic() + plan.lead)
        await asyncio.sleep(0.2)


async def _ask(plan: Plan, host: str) -> tuple[Clock, float] | None:
    """Give another machine's clock, and the seconds that asking took."""
    with (
        socket.socket(type=socket.SOCK_DGRAM) as line,
        contextlib.suppress(OSError, ValueError),
    ):
        line.setblocking(False)
        line.connect((host, plan.port))
        asked = time.monotonic()
        line.send(plan.digest)
        async with asyncio.timeout(PATIENCE):
            answer = float(await asyncio.get_running_loop().sock_recv(line, 64))
        answered = time.monotonic()
        if answered - asked <= PATIENCE:
            return Clock((asked + answered) / 2 - answer), answered - asked
    return None


async def round_trips(plan: Plan, host: str) -> list[float]:
    """Time some questions to another machine, in milliseconds."""
    trips = []
    for _ in range(40):
        if answer := await _ask(plan, host):
            trips.append(answer[1] * 1000)
        await asyncio.sleep(0.02)
    return trips


async def tell(plan: Plan, host: str, clock: Clock) -> None:
    """Tell the time to the machines of this run, until cancelled."""
    with socket.socket(type=socket.SOCK_DGRAM) as line:
        line.setblocking(False)
        line.bind((listen_host(host), plan.port))
        while True:
            question, asker = await asyncio.get_running_loop().sock_recvfrom(line, 64)
            if question == plan.digest:
                with contextlib.suppress(OSError):
                    line.sendto(repr(clock.now()).encode(), asker)
