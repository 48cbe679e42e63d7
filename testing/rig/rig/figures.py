"""Percentiles, and tables in Markdown."""

import math
from collections import Counter
from collections.abc import Iterable

from .records import Record


def percentile(loads: list[Record], share: float) -> float:
    """Give a percentile of the generators' merged histograms, in milliseconds."""
    waits: Counter[int] = Counter()
    for load in loads:
        waits.update(dict(load["commit_waits"]))
    remaining = waits.total() * share
    for micros, count in sorted(waits.items()):
        remaining -= count
        if remaining <= 0:
            return micros / 1000
    return 0


def quantile(values: Iterable[float], share: float) -> float:
    """Give the least value that this share of them do not exceed."""
    ordered = sorted(values)
    return ordered[math.ceil(share * len(ordered)) - 1] if ordered else math.nan


def row(cells: Iterable[object]) -> str:
    return "| " + " | ".join(map(str, cells)) + " |"


def table(heads: list[str], columns: list[Record]) -> list[str]:
    """Give a row for each key of the columns."""
    keys = dict.fromkeys(key for column in columns for key in column)
    lines = [row(["", *heads]), row(["---"] * (len(heads) + 1))]
    return lines + [row([key, *(column.get(key, "") for column in columns)]) for key in keys]
