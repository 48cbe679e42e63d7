"""What one run measured, and how that is printed."""

import math
import statistics
from dataclasses import dataclass
from typing import Any

Json = dict[str, Any]

# A rate holds if no request fails, and the slowest 1% wait at most so many ms.
COMMITS_P99, READS_P99 = 10.0, 15.0
# Beyond either, a run measured the machine: the generator's own p99 in ms, and the share of the
# cores' time that their host withheld.
LATE_P99, STOLEN_SHARE = 1.0, 0.002


def wait_ms(reports: list[Json], share: float, of: str = "commit_waits") -> float:
    """The wait that this share of the requests in all of `reports` did not exceed."""
    buckets = sorted(bucket for report in reports for bucket in report[of])
    left = share * sum(count for _, count in buckets)
    return next((micros / 1000 for micros, count in buckets if (left := left - count) <= 0), 0.0)


@dataclass
class Cost:
    """Of one copy."""

    micros_a_commit: float
    busy_share: float
    bytes_a_commit: float
    peak_bytes: int


@dataclass
class Result:
    # The generator's reports of a new store's first seconds, and of the rest.
    start: Json
    steady: Json
    steady_seconds: list[Json]
    # The leader's is first.
    costs: list[Cost]
    stolen_share: float
    shares_cores: bool
    standbys: str = ""

    def wait(self, share: float, of: str = "commit_waits") -> float:
        return wait_ms([self.start, self.steady], share, of)

    def count(self, field: str) -> int:
        return int(self.start[field] + self.steady[field])

    @property
    def holds(self) -> bool:
        are_quick = self.wait(0.99) <= COMMITS_P99 and self.wait(0.99, "read_waits") <= READS_P99
        return are_quick and self.count("errors") + self.count("wrong") == 0

    @property
    def mark(self) -> str:
        is_late = self.steady["late_p99_ms"] > LATE_P99
        return "†" * (is_late or self.stolen_share > STOLEN_SHARE or self.shares_cores)

    def __str__(self) -> str:
        seconds = [it["p99_ms"] or math.inf for it in self.steady_seconds]
        each: list[tuple[str, list[float], str]] = [
            ("µs", [it.micros_a_commit for it in self.costs], ".1f"),
            ("busy", [it.busy_share for it in self.costs], ".0%"),
            ("B", [it.bytes_a_commit for it in self.costs[:1]], ".0f"),
            ("MiB", [max(it.peak_bytes for it in self.costs) >> 20], ".0f"),
        ]
        costs = (f"{name}={'/'.join(format(it, how) for it in of)}" for name, of, how in each)
        return (
            f"{'holds' if self.holds else 'MISSES'}{self.mark} "
            f"p50={self.wait(0.5):.1f} p99={self.wait(0.99):.1f} p99.9={self.wait(0.999):.1f} "
            f"reads={self.wait(0.99, 'read_waits'):.1f} | start p99={self.start['p99_ms']:.1f} "
            f"| steady p99={self.steady['p99_ms']:.1f} p99.9={self.steady['p999_ms']:.1f} "
            f"usual={statistics.median(seconds):.1f} "
            f"slow={sum(it > COMMITS_P99 for it in seconds)}/{len(seconds)} | {' '.join(costs)} "
            f"| late={self.steady['late_p99_ms']:.1f} stolen={self.stolen_share:.1%} "
            f"failed={self.count('errors')} wrong={self.count('wrong')}{self.standbys}"
        )


def summary(runs: list[Result]) -> str:
    """Several runs of one build in one setting, side by side."""
    columns = {
        "p99": [f"{it.wait(0.99):.1f}{it.mark}" for it in runs],
        "steady p99.9": [f"{it.steady['p999_ms']:.0f}" for it in runs],
        "reads": [f"{it.wait(0.99, 'read_waits'):.1f}" for it in runs],
        "µs": [
            f"{it.costs[0].micros_a_commit:.0f}/{it.costs[-1].micros_a_commit:.0f}" for it in runs
        ],
    }
    held = f"held {sum(it.holds for it in runs)}/{len(runs)}"
    return " | ".join([held, *(f"{name} {' '.join(it)}" for name, it in columns.items())])
