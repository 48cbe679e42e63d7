"""Histograms of waits. All generators' have the same buckets, so they merge by adding counts."""

from collections import Counter
from dataclasses import dataclass, field

# Requests, by the most microseconds that they waited.
Waits = Counter[int]
# A request that failed is recorded as a wait of at least this.
FAILED_MICROS = 600_000_000


@dataclass
class Slice:
    """The answers that came in a stretch of a run, which ended `until` seconds after it began."""

    until: float
    commits: Waits = field(default_factory=Waits)
    reads: Waits = field(default_factory=Waits)
    lateness: Waits = field(default_factory=Waits)


def merged(slices: list[Slice], after: float, until: float) -> Slice:
    """All that ended in that time, as one."""
    whole = Slice(after)
    for it in slices:
        if after < it.until <= until:
            whole.until = it.until
            whole.commits.update(it.commits)
            whole.reads.update(it.reads)
            whole.lateness.update(it.lateness)
    return whole


def wait(waits: Waits, share: float) -> float:
    """The wait in ms that this share of the requests did not exceed."""
    left = share * waits.total()
    return next((it / 1000 for it in sorted(waits) if (left := left - waits[it]) <= 0), 0.0)


def answered(waits: Waits) -> int:
    return sum(count for micros, count in waits.items() if micros < FAILED_MICROS)
