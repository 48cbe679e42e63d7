"""Which failures a request tries again, how soon, and for how long."""

import random
import time
from collections.abc import Sequence

from grpc import StatusCode

from shardroot._errors import Denied, Error, Invalid, TooOld, Unavailable
from shardroot._transport import Failure, Sleep

# The timeout of the first try at each address.
FIRST_TRY_SECONDS = 1.0
# On a long link it gets this many round trips, which a new connection and its call need, up to
# a limit. A try that is cut short would cost its connection.
FIRST_TRY_TRIPS, LONGEST_FIRST_TRY_SECONDS = 5, 8.0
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

    def __init__(self, seconds: float, round_trips: Sequence[float]) -> None:
        self._seconds, self._round_trips = seconds, round_trips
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
        trips = FIRST_TRY_TRIPS * min(self._round_trips, default=0)
        first = max(FIRST_TRY_SECONDS, min(trips, LONGEST_FIRST_TRY_SECONDS))
        return min(left, self._try_seconds.setdefault(self._last, first))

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
