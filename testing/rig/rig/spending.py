"""Where a run's time went: its limit, its phases, its stages, its machines, and its slowest."""

import statistics
from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping

from .figures import percentile, quantile
from .meter import COMMIT_STAGES
from .records import Record
from .run import Run

# What a node's threads do. Any other computes.
THREADS = {"network": "sending", "callers": "sending", "sr-sync": "disk", "sr-checkpoint": "disk"}
RIG = ("python", "shardroot observe", "shardroot apply")
# A host that takes this percentage of a machine holds it back, and one so much in use is full.
HELD_BACK = 20
FULL = 90
# `shardroot bench` counts a refusal as a wait of ten minutes.
REFUSED_MS = 600_000


def _number(value: float) -> str:
    if value >= REFUSED_MS:
        return "refused"
    return f"{value:,.0f}" if abs(value) >= 100 else f"{value:.3g}"


def _listed(values: Iterable[float]) -> str:
    return ", ".join(map(_number, values))


def _named(values: Mapping[str, float], unit: str = "") -> str:
    return ", ".join(
        f"{name} {value:.0f}%" if unit == "%" else f"{name} {_number(round(value, 2))}"
        for name, value in values.items()
    )


def _ranks(values: Iterable[float]) -> str:
    values = list(values)
    return _listed(quantile(values, share) for share in (0.5, 0.9, 1)) if values else ""


def _total(counts: Iterable[Mapping[str, float]]) -> dict[str, float]:
    total: dict[str, float] = defaultdict(float)
    for each in counts:
        for key, count in each.items():
            total[key] += count
    return total


def _p99s(run: Run, kind: str) -> dict[int, float]:
    loads = {p: run.by_partition[kind, p] for p in run.plan.partitions}
    return {p: percentile(each, 0.99) for p, each in loads.items() if each}


def _limit(run: Run) -> Record:
    """Set the product beside the floor, which ran on the same machines after it."""
    plan, rows = run.plan, {}
    saved = sum(load["commits"] for load in run.by_kind["load"])
    took = max((load["seconds"] for load in run.by_kind["load"]), default=0)
    rows["Commits saved, of those due"] = (
        f"{saved:,} of {plan.rate * plan.duration * len(plan.partitions):,}"
    )
    rows["Seconds taken; the limit, which is when the last was due"] = f"{took}; {plan.duration}"
    for name, kind, spent in (("Ours", "load", "spent"), ("The floor", "floor", "floor spent")):
        if loads := run.by_kind[kind]:
            waits = (percentile(loads, share) for share in (0.5, 0.99, 0.999))
            rows[f"{name}: a commit's p50, p99 and p99.9, ms"] = _listed(waits)
            hosts = [it for it in run.by_kind[spent] if it["host"] not in plan.loaders]
            cores = sum(it["cores"].get("busy", 0) / it["seconds"] for it in hosts)
            seconds = plan.duration if kind == "load" else plan.floor_seconds
            rate = sum(load["commits"] for load in loads) / seconds
            rows[f"{name}: the machines' CPU for a commit, µs"] = _number(cores / (rate or 1) * 1e6)
    return rows


def _phases(run: Run) -> Record:
    plan, loads, floors = run.plan, run.by_kind["load"], run.by_kind["floor"]
    firsts = (run.by_partition["first saved", p] for p in plan.partitions)
    phases: dict[str, Iterable[float]] = {
        "from the start to a partition's first commit, s": (
            plan.lead + min(it["at"] for it in each) for each in firsts if each
        ),
        "from the load's end to its last answer, ms": (
            1000 * max(0, load["seconds"] - plan.duration) for load in loads
        ),
        "from a fault's end to full health, s": (it.healed - it.until for it in run.outages),
        "partitions' p50, ms": (load["p50_ms"] for load in loads),
        "partitions' p99, ms": _p99s(run, "load").values(),
        "the floor's p99, ms": _p99s(run, "floor").values(),
        "generators' lateness at p99, ms": (load["late_p99_ms"] for load in loads),
        "the floor's lateness at p99, ms": (load["late_p99_ms"] for load in floors),
    }
    return {f"Half, 90% and the last: {name}": _ranks(values) for name, values in phases.items()}


def _slowest_commits(nodes: list[Record]) -> dict[str, float]:
    """Give the mean stages of the slowest hundredth, as far as the slow logs sampled it."""
    left = sum(node["stages"].get("commit count", 0) for node in nodes) / 100
    sums, count = [0.0] * len(COMMIT_STAGES), 0.0
    lines = (line for node in nodes for line in node["slow"])
    for weight, *stages in sorted(lines, key=lambda line: -sum(line[1:])):
        if (weight := min(weight, left - count)) > 0:
            sums = [total + weight * stage for total, stage in zip(sums, stages, strict=True)]
            count += weight
    return {name: it / count for name, it in zip(COMMIT_STAGES, sums, strict=True) if count}


def _stages(run: Run, nodes: list[Record]) -> Record:
    seconds = [second[1:] for node in nodes for second in node["led"]]
    if not seconds:
        return {}
    middles = (statistics.median(each) / 10 for each in zip(*seconds, strict=True))
    typical = dict(zip(COMMIT_STAGES, middles, strict=True))
    whole = statistics.median(it["p50_ms"] for it in run.by_kind["second"])
    typical["the client and its round trip"] = whole - statistics.median(map(sum, seconds)) / 10
    sums = _total(node["stages"] for node in nodes)
    reads = {
        key.removeprefix("read "): 1000 * sums[key] / (sums["read count"] or 1)
        for key in ("read gather", "read barrier", "read queue", "read answer")
    }
    return {
        "A typical commit, ms": _named(typical),
        "The slowest 1% inside their leaders, ms": _named(_slowest_commits(nodes)),
        "The mean read inside its node, ms": _named(reads),
    }


def _threads(nodes: list[Record], count: str) -> dict[str, float]:
    """Give what the mean node's threads counted in a second, by what they do."""
    seconds = sum(node["seconds"] for node in nodes)
    return _total(
        {THREADS.get(name, "computing"): counts.get(count, 0) / seconds}
        for node in nodes
        for name, counts in sorted(node["threads"].items(), reverse=True)
    )


def _shares(run: Run, nodes: list[Record]) -> Record:
    """Divide the time of those nodes' machines."""
    hosts = {node["host"] for node in nodes}
    machines = [it for it in run.by_kind["spent"] if it["host"] in hosts]
    if not machines:
        return {}
    cores = _total(it["cores"] for it in machines)
    whole = sum(cores.values()) / sum(it["seconds"] for it in machines)
    there = [node for node in run.by_kind["stages"] if node["host"] in hosts]
    ran = {use: it * len(there) / len(hosts) / whole for use, it in _threads(there, "ran").items()}
    share = {state: it / sum(cores.values()) for state, it in cores.items()}
    programs = _total(it["programs"] for it in machines)
    beside = sum(it for name, it in programs.items() if name.startswith(RIG)) / sum(cores.values())
    shares = {
        "computing": ran.get("computing", 0),
        "sending": ran.get("sending", 0),
        "syncing": ran.get("disk", 0),
        "the observer and the rig": beside,
        "tunnels and kernel threads": share.get("busy", 0) - sum(ran.values()) - beside,
        "waiting for the disk": share.get("disk", 0),
        "for the host": share.get("stolen", 0),
        "for work": share.get("idle", 0),
    }
    seconds = sum(it["seconds"] for it in machines)
    traffic = {key: it / seconds for key, it in _total(it["traffic"] for it in machines).items()}
    return {
        "machines' time": _named({name: 100 * it for name, it in shares.items()}, "%"),
        "cores that a node uses": _named(_threads(nodes, "ran")),
        "its threads that wait for a core": _named(_threads(nodes, "queued")),
        "its threads' turns a second": _named(_threads(nodes, "wakes")),
        "a machine's second": _named({key: it for key, it in traffic.items() if it >= 100}),
    }


def _machines(run: Run, nodes: list[Record]) -> Record:
    roles = {
        "Leaders": [node for node in nodes if len(node["led"]) > node["seconds"] / 2],
        "Followers": [node for node in nodes if len(node["led"]) <= node["seconds"] / 2],
    }
    return {
        f"{role}: {key}": value
        for role, each in roles.items()
        for key, value in _shares(run, each).items()
    }


class _Causes:
    """Names what stood in a partition's way in a second: the first that applies."""

    def __init__(self, run: Run) -> None:
        self.run = run
        self.percents = {
            (it["host"], it["start"] + at): pair
            for it in run.by_kind["spent"]
            for at, pair in enumerate(zip(it["busy"], it["stolen"], strict=True))
        }
        # If two led in a second, the one whose commits waited longer.
        led = ((sum(it[1:]), node, it) for node in run.by_kind["stages"] for it in node["led"])
        self.leaders = {
            (node["partition"], second): (node["host"], stages)
            for _, node, (second, *stages) in sorted(led, key=lambda it: it[0])
        }
        self.loaders = {p: host for host in run.plan.machines for p in run.plan.loads(host)}
        self.outages = defaultdict(list)
        for outage in run.outages:
            self.outages[outage.partition].append(outage)

    def _is_held_back(self, host: str, second: int) -> bool:
        return bool(self.percents.get((host, second), (0, 0))[1] >= HELD_BACK)

    def of(self, partition: int, second: int) -> str:
        if any(it.at - 1 < second <= it.healed for it in self.outages[partition]):
            return "a fault"
        if (partition, second) not in self.leaders:
            return "no leader's record"
        leader, _ = self.leaders[partition, second]
        followers = [it.host for it in self.run.plan.members(partition) if it.host != leader]
        if self._is_held_back(leader, second):
            return "the leader's host"
        if sum(self.percents.get((leader, second), ())) >= FULL:
            return "the leader's cores were full"
        if self._is_held_back(self.loaders[partition], second):
            return "the generator's host"
        if followers and all(self._is_held_back(host, second) for host in followers):
            return "both followers' hosts"
        return "none of those"

    def among(self, seconds: list[Record]) -> str:
        counts = Counter(self.of(it["partition"], it["second"]) for it in seconds)
        return _named({cause: 100 * n / len(seconds) for cause, n in counts.most_common()}, "%")


def _last(run: Run, slow: set[int]) -> Record:
    """Say what the slowest had in common, beside how often the others had it too."""
    causes = _Causes(run)
    seconds = [it for it in run.by_kind["second"] if it["second"] < run.plan.duration - 1]
    seconds.sort(key=lambda it: -it["p99_ms"])
    cut = len(seconds) // 10
    rows = {
        "Why: the slowest tenth of partitions' seconds": causes.among(seconds[:cut]),
        "Why: the quickest half, to compare": causes.among(seconds[len(seconds) // 2 :]),
        "Why: all seconds of the slowest tenth of partitions": causes.among(
            [it for it in seconds if it["partition"] in slow]
        ),
    }
    by_cause = defaultdict(list)
    for second in seconds:
        by_cause[causes.of(second["partition"], second["second"])].append(second["p99_ms"])
    medians = {cause: statistics.median(each) for cause, each in sorted(by_cause.items())}
    return rows | {"The median second's p99 by cause, ms": _named(medians)}


def rows(run: Run) -> Record:
    """Give the table. Stages and shares leave out the slowest tenth of the partitions."""
    p99s = _p99s(run, "load")
    slow = set(sorted(p99s, key=lambda partition: -p99s[partition])[: len(p99s) // 10])
    nodes = [node for node in run.by_kind["stages"] if node["partition"] not in slow]
    return (
        _limit(run) | _phases(run) | _stages(run, nodes) | _machines(run, nodes) | _last(run, slow)
    )
