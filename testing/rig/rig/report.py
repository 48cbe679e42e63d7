"""Merges the machines' records of one or more runs into one report."""

import argparse
import json
import statistics
from collections import Counter, defaultdict
from dataclasses import dataclass
from pathlib import Path

from . import check, plot, records
from .plan import Plan
from .records import Record

# A partition counts as hit from this long before a fault until this long after it.
MARGIN = (3, 8)


@dataclass(frozen=True)
class Outage:
    """A fault on one partition, caused by the rig or from outside."""

    what: str
    partition: int
    at: float
    until: float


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


class Run:
    """What one run's machines wrote. `faults.jsonl` may add faults caused from outside."""

    def __init__(self, folder: Path) -> None:
        self.name = folder.name
        self.by_kind: dict[str, list[Record]] = defaultdict(list)
        self.by_partition: dict[tuple[str, int], list[Record]] = defaultdict(list)
        for path in sorted(folder.rglob("*.jsonl")):
            for record in records.read(path):
                self.by_kind[record["kind"]].append(record)
                self.by_partition[record["kind"], record.get("partition", -1)].append(record)
        self.plan = Plan(**next(start["plan"] for start in self.by_kind["start"] if start["plan"]))
        self.outages = [
            Outage(f["what"], f["partition"], f["at"], f["until"]) for f in self.by_kind["fault"]
        ]
        self.broken = [
            (b["partition"], check.Broken(b["promise"], b["how"])) for b in self.by_kind["broken"]
        ]
        for partition in self.plan.partitions:
            self._check(partition)

    def _hit(self, partition: int) -> list[tuple[float, float]]:
        return [
            (o.at - MARGIN[0], o.until + MARGIN[1])
            for o in self.outages
            if o.partition == partition
        ]

    def _check(self, partition: int) -> None:
        def of(kind: str) -> list[Record]:
            return self.by_partition[kind, partition]

        found = list(check.roots(of("returned"), of("shown"), self._hit(partition)))
        found += [
            check.Broken("saved", f"the load saw: {load['first_wrong']}")
            for load in of("load")
            if load["wrong"]
        ]
        found += [
            check.Broken("saved", f"the load saw wrong answers: {s}")
            for s in of("second")
            if s["wrong"]
        ]
        found += [
            check.Broken("replicated", f"a node died: {crash['log']}") for crash in of("crash")
        ]
        self.broken += [(partition, broken) for broken in found[:5]]

    def gaps(self) -> list[str]:
        """Say what was never checked. A run with gaps has not passed."""
        plan = self.plan
        judges = len({(node.machine, node.partition) for node in plan.nodes})
        loads = sum(
            len(plan.loads(machine)) for machine in range(len(plan.hosts) + plan.load_machines)
        )
        counts = {"judged": judges, "load": loads, "quiet": len(plan.nodes)}
        return [
            f"{len(self.by_kind[k])} of {n} '{k}' records"
            for k, n in counts.items()
            if len(self.by_kind[k]) < n
        ]

    def _stale(self) -> str:
        """Count healthy observers' stale lines. After a fault, a node may catch up for long."""
        stale = lines = 0
        for judged in self.by_kind["judged"]:
            first = min((at for at, _ in self._hit(judged["partition"])), default=self.plan.end_at)
            for counts in judged["stale"][: max(0, int(first - self.plan.start_at))]:
                stale, lines = stale + counts[0], lines + counts[1]
        return f"{stale} of {lines}"

    def figures(self) -> Record:
        """Give the run's headline numbers."""
        plan, loads, quiet = self.plan, self.by_kind["load"], self.by_kind["quiet"]
        unhit = [p for p in plan.partitions if not self._hit(p)]
        p99s = sorted(percentile(self.by_partition["load", p], 0.99) for p in plan.partitions)
        rate = sum(second["commits"] for second in self.by_kind["second"]) / plan.duration
        return {
            "machines": len(plan.hosts),
            "nodes": len(plan.nodes),
            "partitions": len(plan.partitions),
            "offered per partition": plan.rate,
            "commits/s": round(rate),
            "per partition": round(rate / len(plan.partitions)),
            "p50 ms": percentile(loads, 0.5),
            "p99 ms": percentile(loads, 0.99),
            "p99 ms, partitions with no fault": percentile(
                [x for p in unhit for x in self.by_partition["load", p]], 0.99
            ),
            "p99 ms, median partition": statistics.median(p99s),
            "p99 ms, worst partition": p99s[-1],
            "errors": sum(second["errors"] for second in self.by_kind["second"]),
            "faults": dict(Counter(outage.what for outage in self.outages)),
            "witnessed requests": sum(judged["requests"] for judged in self.by_kind["judged"]),
            "observed roots checked": len(self.by_kind["shown"]),
            "stale lines, before a partition's first fault": self._stale(),
            "quiet node: most MiB": round(
                max((q["resident"] for q in quiet), default=0) / 2**20, 1
            ),
            "quiet node: mean % of a core": round(
                100 * statistics.fmean([q["cpu"] for q in quiet] or [0]), 2
            ),
            "quiet node: most sockets": max((q["sockets"] for q in quiet), default=0),
            "seconds to create": [round(created["took"], 1) for created in self.by_kind["created"]],
            "seconds for cluster status": [
                round(status["took"], 2) for status in self.by_kind["status"]
            ],
            "broken promises": {
                p: sum(b.promise == p for _, b in self.broken) for p in check.PROMISES
            },
            "gaps": self.gaps(),
        }

    def timeline(self) -> str:
        """Draw the rate and the p99 of each second, with the faults marked."""
        seconds: dict[int, list[Record]] = defaultdict(list)
        for second in self.by_kind["second"]:
            seconds[second["second"] - self.plan.start_at].append(second)
        order = sorted(at for at in seconds if at < self.plan.duration)
        p99s = [[second["p99_ms"] for second in seconds[at]] for at in order]
        rates = {"fleet": [sum(second["commits"] for second in seconds[at]) for at in order]}
        waits = {
            "median generator": [statistics.median(p) for p in p99s],
            "worst generator": [max(p) for p in p99s],
        }
        marks = {
            (round(o.at - self.plan.start_at), round(o.until - self.plan.start_at))
            for o in self.outages
        }
        return plot.timeline(order, rates, waits, sorted(marks))


def main(args: argparse.Namespace) -> int:
    """Write the report, and say whether every run passed."""
    runs = [Run(folder) for folder in args.runs]
    args.to.mkdir(parents=True, exist_ok=True)
    figures = [run.figures() for run in runs]
    lines = ["| | " + " | ".join(run.name for run in runs) + " |", "|---" * (len(runs) + 1) + "|"]
    lines += [
        f"| {key} | " + " | ".join(str(each[key]) for each in figures) + " |" for key in figures[0]
    ]
    for run, each in zip(runs, figures, strict=True):
        print(json.dumps({"run": run.name, **each}))
        (args.to / f"{run.name}.svg").write_text(run.timeline())
        lines += ["", f"## {run.name}", "", f"![Rate and p99 over time]({run.name}.svg)", ""]
        for partition, broken in run.broken[:50]:
            lines.append(f"- Partition {partition} broke *{broken.promise}*: `{broken.how}`")
            print(lines[-1])
    sizes = {
        run.name: (each["nodes"], each["per partition"])
        for run, each in zip(runs, figures, strict=True)
    }
    (args.to / "sizes.svg").write_text(plot.sizes(sizes))
    lines += ["", "![Rate against fleet size](sizes.svg)"]
    (args.to / "report.md").write_text("\n".join(lines) + "\n")
    return int(any(run.broken or run.gaps() for run in runs))
