"""Which failures a request tries again, how soon, and for how long."""

import random
import time

from grpc import StatusCode

from shardroot._errors import Denied, Error, Invalid, TooOld, Unavailable
from shardroot._transport import Failure, Sleep

# The timeout of the first try at each address.
FIRST_TRY_SECONDS = 1.0
# On a long link it gets this many round trips, which a new connection and its call need, up to
# a limit. A try that is cut short would cost its connection.
FIRST_TRY_TRIPS, LONGEST_FIRST_TRY_SECONDS = 5, 16.0
# How it grows there when it runs out. A request goes again only to a node that has just answered,
# so it most likely needs the time, and each try that is cut short takes up the link for nothing.
PROBE_GROWTH, REQUEST_GROWTH = 2, 8

ELECTION_SECONDS = 5.0

# Statuses that say nothing against the request: an overload, or a broken connection.
TRANSIENT = {
    StatusCode.UNAVAILABLE,
    StatusCode.DEADLINE_EXCEEDED,
    StatusCode.CANCELLED,
    StatusCode.UNKNOWN,
    StatusCode.INTERNAL,
    StatusCode.RESOURCE_EXHAUSTED,
}

# Those that may mean that the connection is at fault, though it is still open.
SUSPECT = {StatusCode.DEADLINE_EXCEEDED, StatusCode.UNKNOWN, StatusCode.INTERNAL}

ERRORS: dict[StatusCode, type[Error]] = {
    StatusCode.INVALID_ARGUMENT: Invalid,
    StatusCode.FAILED_PRECONDITION: Invalid,
    StatusCode.OUT_OF_RANGE: TooOld,
    StatusCode.PERMISSION_DENIED: Denied,
    StatusCode.UNAUTHENTICATED: Denied,
}


class Patience:
    """One request's deadline, timeouts and backoff."""

    def __init__(self, seconds: float, round_trips: list[float]) -> None:
        self._seconds = seconds
        # How long the last two answers to `Locate` took, for all requests. One may be a pause.
        self._round_trips = round_trips
        self._deadline = time.monotonic() + seconds
        # By address and growth, and the last of those to be used.
        self._try_seconds: dict[tuple[str, int], float] = {}
        self._last = ("", 0)
        self._pause = 0.005
        self.problem = ""
        # Kept apart, since the last try may get almost no time, and must not hide the real cause.
        self._silence = ""
        # The addresses whose last answer to its `Locate` was a lasting error.
        self.refusing: set[str] = set()

    def timeout(self, addr: str, growth: int = PROBE_GROWTH) -> float:
        """For the next call. Raises `Unavailable` once the deadline has passed."""
        left = self._deadline - time.monotonic()
        if left <= 0:
            why = "; ".join(filter(None, [self.problem, self._silence])) or "no node was asked"
            raise Unavailable(
                f"no answer within {self._seconds:g} s ({why}): "
                "check the addresses, the certificates and `shardroot status`"
            )
        self._last = addr, growth
        self._try_seconds[self._last] = max(self._try_seconds.get(self._last, 0), self._first_try())
        return min(left, self._try_seconds[self._last])

    def longest_wait(self, answer_seconds: float) -> float:
        """For a turn. It leaves time for an answer, or a long line would get none at all."""
        return self._seconds - min(self._seconds / 2, max(self._first_try(), 2 * answer_seconds))

    def note_round_trip(self, seconds: float) -> None:
        self._round_trips[:] = [*self._round_trips[-1:], seconds]

    def was_hasty(self) -> bool:
        """Whether the last try got far less time than the link has since been found to need."""
        return 2 * self._try_seconds[self._last] <= self._first_try()

    def _first_try(self) -> float:
        trips = FIRST_TRY_TRIPS * min(self._round_trips, default=0)
        return max(FIRST_TRY_SECONDS, min(trips, LONGEST_FIRST_TRY_SECONDS))

    def is_young(self) -> bool:
        """Whether an election could still explain the wait."""
        return self._deadline - time.monotonic() > self._seconds - ELECTION_SECONDS

    def failed(self, addr: str, failure: Failure) -> None:
        """Takes note of a failure that is worth another try, and raises for any other."""
        if failure.code not in TRANSIENT:
            raise ERRORS.get(failure.code, Error)(str(failure)) from None
        if failure.code == StatusCode.DEADLINE_EXCEEDED:
            self._silence = f"{addr}: {failure}"
            self._try_seconds[self._last] *= self._last[1]
        else:
            self.problem, self._silence = f"{addr}: {failure}", ""

    def pause(self) -> Sleep:
        self._pause = min(self._pause * 2, 0.25)
        return Sleep(random.uniform(self._pause / 2, self._pause))
