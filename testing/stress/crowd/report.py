"""Adds up the machines' records: one JSON line for each phase, and one for the counters."""

import argparse
import json
import sys
from collections import Counter
from collections.abc import Iterable, Iterator
from contextlib import suppress
from datetime import datetime
from pathlib import Path
from typing import NamedTuple


class Phase(NamedTuple):
    name: str
    seconds: range

    @classmethod
    def parse(cls, text: str) -> "Phase":
        name, span = text.split("=")
        return cls(name, range(*map(int, span.split(".."))))


def lines_in(files: Iterable[Path]) -> Iterator[dict]:
    for file in files:
        for line in file.read_text().splitlines():
            with suppress(json.JSONDecodeError):  # a kill has cut it short
                yield json.loads(line)


def spread(figures: list[float]) -> dict[str, float]:
    figures.sort()
    shares = {"p50": 0.5, "p99": 0.99, "max": 1}
    return {it: figures[int(share * (len(figures) - 1))] for it, share in shares.items()}


def changes_of_leader(run: Path) -> Iterator[tuple[int, str]]:
    """The second of each election, and of each handover with its reason."""
    for line in lines_in(run.rglob("node-*.jsonl")):
        if line.get("message") in ("elected", "handing over"):
            at = int(datetime.fromisoformat(line["timestamp"]).timestamp())
            yield at, line.get("reason", "elected")


class Run:
    def __init__(self, folder: Path, interface: str | None) -> None:
        self.nodes = next(lines_in(folder.rglob("pool.json")))["nodes"]
        self.calls = list(lines_in(folder.rglob("*.calls")))
        self.meters = {it: [*lines_in(folder.rglob(f"{it}.meter"))] for it in ("nodes", "callers")}
        self.changes = list(changes_of_leader(folder))
        self.sent = f"packets {interface}" if interface else "segments"

    def rates(self, role: str, seconds: range) -> Counter[str]:
        """A line is written just after the second that it is of."""
        sums: Counter[str] = Counter()
        for line in self.meters[role]:
            sums.update(line["gains"] if round(line["at"]) - 1 in seconds else {})
        return Counter({name: it / len(seconds) for name, it in sums.items()})

    def figures(self, seconds: range) -> dict[str, object]:
        waits, late, errors = [], [], Counter()
        for record in self.calls:
            for second in filter(None, (record["seconds"].get(str(it)) for it in seconds)):
                waits += second["waits"]
                late += second["late"]
                errors.update(second["errors"])
        handovers = Counter(what for at, what in self.changes if at in seconds)
        elections = handovers.pop("elected", 0)
        rates = {role: self.rates(role, seconds) for role in self.meters}
        found = {
            "commits": len(waits),
            "failed": errors.total(),
            "elections": elections,
            "handovers": handovers,
            "segments_of_a_node": round(rates["nodes"][self.sent] / self.nodes, 1),
        }
        if waits:
            each = len(seconds) / len(waits)
            found |= {
                "waits_ms": spread(waits),
                "late_ms": spread(late),
                "clients_segments_for_a_commit": round(rates["callers"][self.sent] * each, 1),
                "clients_dials_for_a_commit": round(rates["callers"]["dials"] * each, 2),
                "errors": dict(errors.most_common(3)),
            }
        for role, own in rates.items():
            found[role] = {it: round(own[it], 2) for it in ("own_cores", "cores", "stolen_cores")}
        return found


def run(args: argparse.Namespace) -> None:
    """Fails if a commit did, or a counter is wrong or unread."""
    recorded, checks, failed = Run(args.run, args.interface), Counter(), 0
    for name, seconds in args.phases:
        figures = recorded.figures(seconds)
        failed += figures["failed"]
        print(json.dumps({"phase": name, "seconds": len(seconds), **figures}))
    for record in recorded.calls:
        checks.update(record["check"])
    print(json.dumps(checks))
    sys.exit(bool(failed or checks["wrong"] or checks["unread"]))
