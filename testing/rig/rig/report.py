"""Merges the machines' records of one or more runs into one report."""

import argparse
import json
import math
import statistics
from collections import Counter, defaultdict

from . import check, plot, spending, targets
from .figures import percentile, quantile, row, table
from .records import Record
from .run import Outage, Run

# The plot draws a longer wait, a refusal and a second with no answer as this.
LONGEST_DRAWN_MS = 10_000


def _speed(run: Run) -> Record:
    plan, loads = run.plan, run.by_kind["load"]
    unhit = [load for load in loads if run.is_spared(load["partition"])]
    p99s = sorted(percentile(run.by_partition["load", p], 0.99) for p in plan.partitions)
    rate = sum(second["commits"] for second in run.by_kind["second"]) / plan.duration
    # A machine that lost power has started more than once.
    cores = {it["host"]: it["cores"] for it in run.by_kind["start"] if it["host"] in plan.hosts}
    hours = sum(cores.values()) / 3600
    worst = max(percentile(run.by_partition["load", p], 0.999) for p in plan.partitions)
    rates = [sum(it["commits"] for it in run.by_partition["second", p]) for p in plan.partitions]
    return {
        "machines": len(plan.hosts),
        "nodes": len(plan.nodes),
        "partitions": len(plan.partitions),
        "offered per partition": plan.rate,
        "commits/s": round(rate),
        "per partition": round(rate / len(plan.partitions)),
        "slowest partition": round(min(rates) / plan.duration),
        "nodes' core-hours for a billion commits": round(hours * 1e9 / max(rate, 1), 1),
        "p50 ms": percentile(loads, 0.5),
        "p99 ms": percentile(loads, 0.99),
        "p99.9 ms": percentile(loads, 0.999),
        "p50 ms, partitions with no fault": percentile(unhit, 0.5),
        "p99 ms, partitions with no fault": percentile(unhit, 0.99),
        "p99 ms, each of those": _spread([percentile([load], 0.99) for load in unhit]),
        "p99 ms, median partition": statistics.median(p99s),
        "p99 ms, worst partition": p99s[-1],
        "p99.9 ms, worst partition": worst,
        "read p99 ms": _spread([load.get("read_p99_ms") or 0 for load in loads]),
        "generators' lateness, p99 ms": _spread([load["late_p99_ms"] for load in loads]),
        "longest wait at a fault, ms": max((_longest(run, o) for o in run.outages), default=0),
        "errors": sum(load["errors"] for load in loads),
        "errors, partitions with no fault": sum(load["errors"] for load in unhit),
    }


def _machines(run: Run) -> Record:
    spent = [it for it in run.by_kind["spent"] if it["host"] in run.plan.hosts]
    users = {"busy": "a node's machine", "stolen": "that machine's host"}
    return {
        "round trip, ms": _spread([it["ms"] for it in run.by_kind["trip"]]),
        **{
            f"cores taken by {who}": _spread(
                [it["cores"].get(key, 0) / it["seconds"] for it in spent]
            )
            for key, who in users.items()
        },
    }


def _isolation(run: Run) -> Record:
    """Compare the seconds of partitions with no fault: as a fault strikes another, and the rest.

    In a busy run some partition is always healing, so the only seconds with no fault at all are the
    first. Those have no background work yet, and would be no fair comparison.
    """
    p99s: dict[bool, list[float]] = {True: [], False: []}
    for second in run.by_kind["second"]:
        if run.is_spared(second["partition"]) and second["commits"]:
            at = second["second"]
            p99s[any(0 <= at - int(o.at) <= 1 for o in run.outages)].append(second["p99_ms"])
    return {
        f"a spared partition's p99 in a second, {when}": _spread(p99s[is_hit])
        for when, is_hit in (("as another is hit", True), ("at other times", False))
    }


def _spread(values: list[float]) -> Record:
    if not values:
        return {}
    median, most = round(statistics.median(values), 2), round(max(values), 2)
    return {"median": median, "most": most, "of": len(values)}


def _faults(run: Run) -> Record:
    waits = [it["at"] - it["due"] for it in run.by_kind["fault"] if "due" in it]
    clocks = run.by_kind["clock"]
    zero = min((it for it in clocks if it["host"] == run.plan.admin), key=lambda it: it["at"])
    skews = [round(it["offset"] - zero["offset"]) for it in clocks]
    return {
        "faults": dict(Counter(outage.what for outage in run.outages)),
        "seconds that faults waited for health": sorted(round(w, 1) for w in waits if w > 1.5),
        "rests measured anew after an election": len(run.by_kind["rest repeated"]),
        "nodes that had no rest before the load": len(run.by_kind["no first rest"]),
        "faults skipped": len(run.by_kind["skipped"]),
        "seconds for cluster replace": [round(it["took"], 1) for it in run.by_kind["replaced"]],
        "seconds for cluster add-replicas": [round(it["took"], 1) for it in run.by_kind["grown"]],
        "moves: MB, seconds, and ms of pause": [
            (round(it["bytes"] / 1e6), round(it["took"], 1), round(it["pause_ms"]))
            for it in run.by_kind["moved"]
        ],
        "wall clocks were off by, in seconds": sorted(set(skews)),
    }


def _stale(run: Run) -> Record:
    """Count observers' stale lines in the seconds that their partition was well."""
    counts: dict[bool, list[list[int]]] = {False: [], True: []}
    for judged in run.by_kind["judged"]:
        outages = [o for o in run.outages if o.partition == judged["partition"]]
        for second, pair in enumerate(judged["stale"]):
            if not any(o.covers(second) for o in outages):
                counts[any(o.at < second for o in outages)].append(pair)
    return {
        f"stale lines, {when}": " of ".join(str(sum(c[i] for c in counts[after])) for i in (0, 1))
        for when, after in (("before a partition's first fault", False), ("once healed", True))
    }


def _checks(run: Run) -> Record:
    quiet = run.by_kind["quiet"] or [{"resident": 0, "cpu": 0, "sockets": 0}]
    return {
        "witnessed requests": sum(judged["requests"] for judged in run.by_kind["judged"]),
        "observed roots checked": len(run.by_kind["shown"]),
        "observed roots that no client recorded": run.unproven_roots(),
        **_stale(run),
        "quiet node: most MiB": round(max(q["resident"] for q in quiet) / 2**20, 1),
        "quiet node: mean % of a core": round(100 * statistics.fmean(q["cpu"] for q in quiet), 2),
        "quiet node: most sockets": max(q["sockets"] for q in quiet),
        "seconds to create": [round(created["took"], 1) for created in run.by_kind["created"]],
        "seconds for cluster status": _spread([it["took"] for it in run.by_kind["status"]]),
        "broken promises": {p: sum(b.promise == p for _, b in run.broken) for p in check.PROMISES},
        "gaps": run.gaps(),
    }


def _during(run: Run, outage: Outage) -> list[Record]:
    seconds = run.by_partition["second", outage.partition]
    return [second for second in seconds if outage.at - 1 < second["second"] <= outage.healed]


def _longest(run: Run, outage: Outage) -> int:
    return round(max((second["max_ms"] for second in _during(run, outage)), default=0.0))


def _back(run: Run, outage: Outage) -> int:
    """Count the seconds before three in a row have a p99 within twice the partition's usual."""
    seconds = run.by_partition["second", outage.partition]
    others = [o for o in run.outages if o.partition == outage.partition]
    calm = [it for it in seconds if not any(o.at - 1 < it["second"] <= o.healed for o in others)]
    usual = statistics.median(it["p99_ms"] for it in calm or seconds or [{"p99_ms": 0}])
    sound = {it["second"] for it in seconds if it["commits"] and it["p99_ms"] <= 2 * usual}
    after = range(int(outage.at), run.plan.duration)
    return next((n for n, at in enumerate(after) if {at, at + 1, at + 2} <= sound), len(after))


def _outage_row(run: Run, outage: Outage) -> str:
    cells = [
        outage.what,
        outage.partition,
        f"{outage.at:.0f} to {outage.until:.0f}",
        f"{outage.healed:.0f}",
        _longest(run, outage),
        _back(run, outage),
        sum(second["errors"] for second in _during(run, outage)),
    ]
    return row(cells)


def _timeline(run: Run) -> str:
    """Draw the rate and the p99 of each second, with the faults marked."""
    seconds: dict[int, list[Record]] = defaultdict(list)
    for second in run.by_kind["second"]:
        seconds[second["second"]].append(second)
    order = sorted(at for at in seconds if at < run.plan.duration)
    rates = {"fleet": [sum(second["commits"] for second in seconds[at]) for at in order]}
    # A partition that saved nothing in a second has no p99 in it, and is the worst.
    p99s = [[s["p99_ms"] if s["commits"] else math.inf for s in seconds[at]] for at in order]
    waits = {
        label: [min(quantile(each, share), LONGEST_DRAWN_MS) for each in p99s]
        for label, share in (("worst partition", 1), ("90%", 0.9), ("median partition", 0.5))
    }
    hit = [
        len({o.partition for o in run.outages if o.at < at + 1 and at < o.until}) for at in order
    ]
    return plot.timeline(order, rates, waits, hit)


def _details(run: Run) -> list[str]:
    lines = ["", f"## {run.name}", "", f"![Rate and p99 over time]({run.name}.svg)", ""]
    lines += [_broken(partition, broken) for partition, broken in run.broken[:50]]
    if run.outages:
        heads = ["Fault", "Partition", "Seconds", "Healthy at", "Longest wait, ms"]
        heads += ["Back within twice the usual p99, s", "Errors"]
        lines += ["", row(heads), row("---" for _ in heads)]
        lines += [_outage_row(run, outage) for outage in run.outages]
    return lines


def _broken(partition: int, broken: check.Broken) -> str:
    return f"- Partition {partition} broke *{broken.promise}*: `{broken.how}`"


def main(args: argparse.Namespace) -> int:
    """Write the report, and say whether every run passed."""
    runs = [Run(folder) for folder in args.runs]
    args.to.mkdir(parents=True, exist_ok=True)
    figures = [
        _speed(run) | _machines(run) | _isolation(run) | _faults(run) | _checks(run) for run in runs
    ]
    for run, each in zip(runs, figures, strict=True):
        each["targets missed"] = targets.missed(each, run.plan.replicas, args.round_trip)
    names = [run.name for run in runs]
    lines = [*table(names, figures), "", "## Where the time goes", ""]
    lines += table(names, [spending.rows(run) for run in runs])
    for run, each in zip(runs, figures, strict=True):
        print(json.dumps({"run": run.name, **each}))
        for partition, broken in run.broken[:50]:
            print(_broken(partition, broken))
        (args.to / f"{run.name}.svg").write_text(_timeline(run))
        lines += _details(run)
    sizes = {
        run.name: (each["nodes"], each["per partition"])
        for run, each in zip(runs, figures, strict=True)
    }
    (args.to / "sizes.svg").write_text(plot.sizes(sizes))
    lines += ["", "![Rate against fleet size](sizes.svg)"]
    (args.to / "report.md").write_text("\n".join(lines) + "\n")
    return int(any(run.broken or run.gaps() for run in runs))
