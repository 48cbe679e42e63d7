"""What one run measured, and how that is printed."""

import math
import statistics
from dataclasses import dataclass
from functools import cached_property
from typing import Any

from waits import Slice, merged, wait

Json = dict[str, Any]

# A rate holds if no request fails, and the slowest 1% wait at most so many ms.
COMMITS_P99, READS_P99 = 10.0, 15.0
# Beyond any of these, a run measured the machine: the generators' own p99 in ms, the share of the
# time that their cores or one thread was busy, and the share that the host withheld all cores.
LATE_P99, LOAD_BUSY_SHARE, STOLEN_SHARE = 1.0, 0.9, 0.002
# A new store's first seconds count, and are also reported apart.
START_SECONDS = 5
# After a fault, a rate holds again once each second that begins within so many does.
SETTLED_SECONDS = 3


def is_quick(waits: Slice) -> bool:
    return 0 < wait(waits.commits, 0.99) <= COMMITS_P99 and wait(waits.reads, 0.99) <= READS_P99


@dataclass
class Cost:
    """Of one copy."""

    micros_a_commit: float
    # In its callers' threads, for each commit and read that it answered.
    micros_a_request: float
    busy_share: float
    bytes_a_commit: float
    peak_bytes: int


@dataclass
class LoadCost:
    """Of all generators, for each commit and read."""

    micros: float
    # The part of that in the threads that make, submit and check requests.
    making_micros: float
    # Of their cores, and of their busiest thread.
    busy_shares: tuple[float, float]


@dataclass
class Result:
    seconds: int
    slices: list[Slice]
    # Each generator's last line.
    reports: list[Json]
    # The leader's is first.
    costs: list[Cost]
    load: LoadCost
    stolen_share: float
    shares_cores: bool
    fault_at: int | None
    standbys: str = ""
    are_standbys_sound: bool = True

    @cached_property
    def whole(self) -> Slice:
        return merged(self.slices, 0, math.inf)

    @cached_property
    def steady(self) -> Slice:
        return merged(self.slices, START_SECONDS, math.inf)

    def count(self, field: str) -> int:
        return sum(int(report[field]) for report in self.reports)

    @property
    def is_right(self) -> bool:
        return self.count("wrong") == 0 and self.are_standbys_sound

    @property
    def holds(self) -> bool:
        return is_quick(self.whole) and self.count("errors") == 0 and self.is_right

    @property
    def mark(self) -> str:
        is_late = wait(self.steady.lateness, 0.99) > LATE_P99
        is_short = self.stolen_share > STOLEN_SHARE or max(self.load.busy_shares) > LOAD_BUSY_SHARE
        return "†" * (is_late or is_short or self.shares_cores)

    def recovery(self, fault_at: int) -> str:
        """The longest wait since the fault, and the seconds from it until the rate held again."""
        since = [it.until for it in self.slices if fault_at <= it.until <= self.seconds - 1]
        held = {at: is_quick(merged(self.slices, at, at + 1.001)) for at in since}
        settled = (
            at for at in since if all(held[it] for it in since if at <= it <= at + SETTLED_SECONDS)
        )
        again, after = next(settled, math.inf), merged(self.slices, fault_at, math.inf)
        longest = max(wait(after.commits, 1), wait(after.reads, 1))
        return f" | longest={longest:.0f} again={again - fault_at:.1f}s"

    def __str__(self) -> str:
        whole, steady, start = self.whole, self.steady, merged(self.slices, 0, START_SECONDS)
        seconds = [merged(self.slices, it, it + 1) for it in range(START_SECONDS, self.seconds)]
        p99s = [wait(it.commits, 0.99) or math.inf for it in seconds]
        each: list[tuple[str, list[float], str]] = [
            ("µs", [it.micros_a_commit for it in self.costs], ".1f"),
            ("callers", [it.micros_a_request for it in self.costs], ".1f"),
            ("busy", [it.busy_share for it in self.costs], ".0%"),
            ("B", [it.bytes_a_commit for it in self.costs[:1]], ".0f"),
            ("MiB", [max(it.peak_bytes for it in self.costs) >> 20], ".0f"),
        ]
        costs = (f"{name}={'/'.join(format(it, how) for it in of)}" for name, of, how in each)
        return (
            f"{'holds' if self.holds else 'MISSES'}{self.mark} p50={wait(whole.commits, 0.5):.1f} "
            f"p99={wait(whole.commits, 0.99):.1f} p99.9={wait(whole.commits, 0.999):.1f} "
            f"reads={wait(whole.reads, 0.5):.1f}/{wait(whole.reads, 0.99):.1f} "
            f"| start p99={wait(start.commits, 0.99):.1f} "
            f"| steady p99={wait(steady.commits, 0.99):.1f} "
            f"p99.9={wait(steady.commits, 0.999):.1f} usual={statistics.median(p99s):.1f} "
            f"slow={sum(it > COMMITS_P99 for it in p99s)}/{len(p99s)} | {' '.join(costs)} "
            f"| client={self.load.micros:.1f} making={self.load.making_micros:.1f} "
            f"busy={'/'.join(f'{it:.0%}' for it in self.load.busy_shares)} "
            f"late={wait(steady.lateness, 0.99):.1f} "
            f"stolen={self.stolen_share:.1%} "
            f"failed={self.count('errors')} wrong={self.count('wrong')}"
            f"{self.recovery(self.fault_at) if self.fault_at else ''}{self.standbys}"
        )


def summary(runs: list[Result]) -> str:
    """Several runs of one build in one setting, side by side."""
    columns = {
        "p99": [f"{wait(it.whole.commits, 0.99):.1f}{it.mark}" for it in runs],
        "steady p99.9": [f"{wait(it.steady.commits, 0.999):.0f}" for it in runs],
        "reads": [f"{wait(it.whole.reads, 0.99):.1f}" for it in runs],
        "µs": [
            f"{it.costs[0].micros_a_commit:.0f}/{it.costs[-1].micros_a_commit:.0f}" for it in runs
        ],
        "callers": [f"{it.costs[-1].micros_a_request:.1f}" for it in runs],
        "client": [f"{it.load.micros:.1f}" for it in runs],
    }
    held = f"held {sum(it.holds for it in runs)}/{len(runs)}"
    return " | ".join([held, *(f"{name} {' '.join(it)}" for name, it in columns.items())])
