"""What one run's machines recorded, and the checks that need the records of several."""

from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from . import check, records
from .plan import Plan
from .records import Record

# Replies may be lost from this long before a fault until this long after it.
MARGIN = (3, 8)


@dataclass(frozen=True)
class Outage:
    """A fault on one partition. `healed` is when `cluster status` next found it well."""

    what: str
    partition: int
    at: float
    until: float
    healed: float

    def covers(self, second: int) -> bool:
        """Say whether the partition may have felt it in that second."""
        return self.at - MARGIN[0] <= second <= self.healed + 1


class Run:
    """The records in a folder. A `.jsonl` file there may add faults caused from outside."""

    def __init__(self, folder: Path) -> None:
        self.name = folder.name
        self.by_kind: dict[str, list[Record]] = defaultdict(list)
        self.by_partition: dict[tuple[str, int], list[Record]] = defaultdict(list)
        for path in sorted(folder.rglob("*.jsonl")):
            for record in records.read(path):
                self.by_kind[record["kind"]].append(record)
                self.by_partition[record["kind"], record.get("partition", -1)].append(record)
        self.plan = Plan(**next(start["plan"] for start in self.by_kind["start"] if start["plan"]))
        self.outages = sorted(map(self._outage, self.by_kind["fault"]), key=lambda it: it.at)
        self.broken = [
            (b["partition"], check.Broken(b["promise"], b["how"])) for b in self.by_kind["broken"]
        ]
        for partition in self.plan.partitions:
            self.broken += [(partition, broken) for broken in self._check(partition)[:5]]

    def _outage(self, fault: Record) -> Outage:
        partition, until = fault["partition"], fault["until"]
        well = [it["at"] for it in self.by_kind["status"] if partition not in it["sick"]]
        # The rig's own faults begin when they find the partition well, which may be for a moment.
        well += [it["at"] for it in self.by_partition["fault", partition] if "due" in it]
        healed = min((at for at in well if at >= until), default=self.plan.end)
        return Outage(fault["what"], partition, fault["at"], until, healed)

    def blind(self, partition: int) -> list[tuple[float, float]]:
        """Give the times around a partition's faults."""
        return [
            (o.at - MARGIN[0], o.until + MARGIN[1])
            for o in self.outages
            if o.partition == partition
        ]

    def is_spared(self, partition: int) -> bool:
        """Say whether no fault hit the partition, nor any that part of its load moved to."""
        targets = [move.target for move in self.plan.moves if move.source == partition]
        return not any(map(self.blind, [partition, *targets]))

    def _roots(self, partition: int) -> Iterator[check.Broken]:
        moves = [it for it in self.by_kind["moved"] if partition in (it["from"], it["to"])]
        # A retry after a move gets the receipt that the source gave.
        inherited = {
            (it["seq"], it["root"])
            for move in moves
            if move["to"] == partition
            for kind in ("returned", "shown")
            for it in self.by_partition[kind, move["from"]]
        }
        shown = self.by_partition["shown", partition]
        inherited -= {(it["seq"], it["root"]) for it in shown}
        returned = self.by_partition["returned", partition]
        own = [it for it in returned if (it["seq"], it["root"]) not in inherited]
        return check.roots(own, shown, self.blind(partition))

    def _check(self, partition: int) -> list[check.Broken]:
        def of(kind: str) -> list[Record]:
            return self.by_partition[kind, partition]

        found = list(self._roots(partition))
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
        return found

    def unproven_roots(self) -> int:
        """Count the roots that observers showed and no client recorded. A fault may excuse them."""
        returned = {(it["partition"], it["seq"]) for it in self.by_kind["returned"]}
        shown = {(it["partition"], it["seq"]) for it in self.by_kind["shown"] if it["seq"]}
        return len(shown - returned)

    def _unstruck(self) -> list[str]:
        """Name each planned fault that was skipped, or whose machine was down and left no word."""
        struck = {(it["what"], it["partition"], it.get("due")) for it in self.by_kind["fault"]}
        return [
            f"the {it.kind} of {it.node.addr} at second {it.at} was skipped or not recorded"
            for it in self.plan.schedule()
            if (it.kind, it.node.partition, it.at) not in struck
        ]

    def gaps(self) -> list[str]:
        """Say what was never checked. A run with gaps has not passed."""
        plan = self.plan
        last_hosts = {*plan.loaders, *(node.host for node in plan.last_nodes)}
        counts = {
            "judged": sum(len(plan.witnessed(host)) for host in last_hosts),
            "load": sum(len(plan.loads(host)) for host in plan.machines),
            "quiet": len(plan.nodes) - len(plan.lost) + len(plan.replacements),
            "settled": len(plan.nodes),
            "replaced": len(plan.replacements) - len(plan.spares),
            "moved": len(plan.moves),
            "grown": int(plan.growing is not None),
            "ended": 1,
        }
        return self._unstruck() + [
            f"{len(self.by_kind[k])} of {n} '{k}' records"
            for k, n in counts.items()
            if len(self.by_kind[k]) < n
        ]
