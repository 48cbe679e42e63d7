"""One run: who runs what, when, and which faults hit whom.

Every machine works the whole plan out from the same arguments, so none needs to hear from another.
That takes clocks that agree to within a second while the nodes are measured at rest.
"""

import argparse
import json
import random
from dataclasses import dataclass, field, fields
from functools import cached_property

FAULT_KINDS = ("kill", "pause", "old-disk", "empty-disk")

# Seconds before the load. The witnesses start first, and then all is quiet but for empty commits.
WITNESS_LEAD = 22
QUIET = (12, 5)
WARMUP = 3


@dataclass(frozen=True)
class Node:
    """One `shardroot serve`."""

    machine: int
    partition: int
    addr: str


@dataclass(frozen=True)
class Fault:
    """What the rig does to a node, and for how long."""

    kind: str
    node: Node
    at: float
    until: float


@dataclass(frozen=True)
class Plan:
    """The arguments that all machines share."""

    hosts: list[str] = field(metadata={"help": "the machines that run nodes, with commas"})
    start_at: int = field(metadata={"help": "when the load starts, in seconds since 1970"})
    duration: int = field(default=60, metadata={"help": "seconds of load"})
    rate: int = field(default=25000, metadata={"help": "commits a second for each partition"})
    workload: str = field(default="standard", metadata={"help": "as for `shardroot bench`"})
    replicas: int = field(default=3, metadata={"help": "1 or 3"})
    nodes_per_host: int = field(default=1, metadata={"help": "each has its own port"})
    port: int = field(default=7400, metadata={"help": "the first port on each host"})
    shards: int = field(default=4096, metadata={"help": "in each store"})
    serve: str = field(default="--fsync-delay=1ms", metadata={"help": "more flags for each node"})
    load_machines: int = field(
        default=0, metadata={"help": "machines after the hosts that send the load; 0: the hosts do"}
    )
    faults: str = field(default="", metadata={"help": f"any of {','.join(FAULT_KINDS)}"})
    fail_share: float = field(default=0.05, metadata={"help": "of the nodes, in each wave"})
    fault_seconds: int = field(default=8, metadata={"help": "a wave's length; twice that apart"})
    root_sample: int = field(default=16, metadata={"help": "record one root in this many"})
    seed: int = field(default=0, metadata={"help": "decides the faults"})

    @staticmethod
    def add_arguments(parser: argparse.ArgumentParser) -> None:
        """Give `parser` a flag for each field."""
        for item in fields(Plan):
            needed = item.name in ("hosts", "start_at")
            kinds = {"hosts": lambda text: text.split(","), "start_at": int}
            parser.add_argument(
                "--" + item.name.replace("_", "-"),
                type=kinds.get(item.name, type(item.default)),
                required=needed,
                default=None if needed else item.default,
                help=item.metadata["help"],
            )

    @staticmethod
    def of(args: argparse.Namespace) -> "Plan":
        """Take the plan out of parsed flags."""
        return Plan(**{item.name: getattr(args, item.name) for item in fields(Plan)})

    def __post_init__(self) -> None:
        if len(self.hosts) * self.nodes_per_host % self.replicas:
            raise SystemExit(f"the count of nodes must be a multiple of {self.replicas}")
        if unknown := set(self.fault_kinds) - set(FAULT_KINDS):
            raise SystemExit(f"no such fault: {', '.join(unknown)}")
        if self.replicas == 1 and {"old-disk", "empty-disk"} & set(self.fault_kinds):
            raise SystemExit("a lone node cannot survive losing its disk")

    @property
    def fault_kinds(self) -> list[str]:
        """The faults that the rig causes itself."""
        return [kind for kind in self.faults.split(",") if kind]

    @property
    def end_at(self) -> int:
        """When the load ends."""
        return self.start_at + self.duration

    @cached_property
    def nodes(self) -> list[Node]:
        """Neighbouring hosts share a partition."""
        count = len(self.hosts)
        return [
            Node(
                at % count,
                at // self.replicas,
                f"{self.hosts[at % count]}:{self.port + at // count}",
            )
            for at in range(count * self.nodes_per_host)
        ]

    @property
    def partitions(self) -> range:
        """Every partition's number."""
        return range(len(self.nodes) // self.replicas)

    def members(self, partition: int) -> list[Node]:
        """Give a partition's nodes."""
        return self.nodes[partition * self.replicas : (partition + 1) * self.replicas]

    def loads(self, machine: int) -> dict[int, float]:
        """Give the rate that `machine` sends to each partition."""
        if self.load_machines:
            mine = machine - len(self.hosts)
            return {p: self.rate for p in self.partitions if p % self.load_machines == mine}
        rates: dict[int, float] = {}
        for node in self.nodes:
            if node.machine == machine:
                rates[node.partition] = rates.get(node.partition, 0) + self.rate / self.replicas
        return rates

    def schedule(self) -> list[Fault]:
        """Draw waves of faults, each with at most one node of a partition."""
        draw = random.Random(self.seed)
        hit = min(len(self.partitions), max(1, round(self.fail_share * len(self.nodes))))
        length = self.fault_seconds
        waves = range(self.start_at + length, self.end_at - 2 * length + 1, 2 * length)
        return [
            Fault(
                draw.choice(self.fault_kinds), draw.choice(self.members(partition)), at, at + length
            )
            for at in (waves if self.fault_kinds else ())
            for partition in draw.sample(self.partitions, hit)
        ]

    def topology(self) -> str:
        """Give the file for `cluster init`."""
        lines = [
            'cluster = "rig"',
            f"replicas = {self.replicas}",
            f"shards = {self.shards}",
            "[zones]",
        ]
        for zone in range(self.replicas):
            addrs = [node.addr for node in self.nodes[zone :: self.replicas]]
            lines.append(f"zone{zone} = {json.dumps(addrs)}")
        for partition in self.partitions:
            addrs = [node.addr for node in self.members(partition)]
            lines += ["[[partition]]", f"nodes = {json.dumps(addrs)}"]
        return "\n".join(lines) + "\n"
