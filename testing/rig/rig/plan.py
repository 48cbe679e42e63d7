"""One run: who runs what, when, and which faults hit whom.

Every machine works the whole plan out from the same arguments, and needs only the time from the
others. All times are in seconds from the start of the load.
"""

import argparse
import hashlib
import json
import random
import re
from dataclasses import MISSING, dataclass, field, fields
from functools import cached_property
from itertools import count, cycle, islice

# These strike whichever node leads, and leave it running.
SICKNESSES = ("starve", "stutter")
FAULT_KINDS = ("kill", "pause", "old-disk", "empty-disk", "damage", "tight-disk", *SICKNESSES)

WITNESSES_START = -22
# Nodes that get only empty commits are measured for this long, before the load and after it.
REST = 7
FIRST_REST = -12
WARMUP = 3


def is_local(host: str) -> bool:
    """Say whether a host is a loopback address, and so shares its machine with the others."""
    return host.startswith("127.")


def listen_host(host: str) -> str:
    """Give the address to listen on."""
    return host if is_local(host) else "0.0.0.0"


@dataclass(frozen=True)
class Node:
    """One `shardroot serve`."""

    host: str
    port: int
    partition: int

    @property
    def addr(self) -> str:
        """Its address and name."""
        return f"{self.host}:{self.port}"


@dataclass(frozen=True)
class Fault:
    """What the rig does to a node. It starts from `at` on, once the partition is healthy."""

    kind: str
    node: Node
    at: float

    def may_strike(self, node: Node) -> bool:
        """Say whether that node must be ready for it."""
        if self.kind in SICKNESSES:
            return node.partition == self.node.partition
        return node == self.node


@dataclass(frozen=True)
class Replacement:
    """A lost node's spare. The rig runs `cluster replace` at `at`, or leaves it to the cluster."""

    old: Node
    new: Node
    at: int | None


@dataclass(frozen=True)
class Move:
    """A `cluster move` of the busiest group that `source` starts with."""

    source: int
    target: int
    at: int


@dataclass(frozen=True)
class Plan:
    """The arguments that all machines share."""

    hosts: list[str] = field(
        default_factory=list, metadata={"help": "the machines that run nodes, with commas"}
    )
    loaders: list[str] = field(
        default_factory=list,
        metadata={"help": "machines that send the load; without any, the hosts do"},
    )
    lose: list[str] = field(
        default_factory=list,
        metadata={
            "help": "hosts that will be destroyed: HOST for one that returns with an empty disk, "
            "HOST=SPARE for one that the cluster replaces by itself, "
            "and HOST=SPARE@SECOND for one that the rig replaces"
        },
    )
    groups: int = field(
        default=0, metadata={"help": "make a pool, with so many groups for each partition"}
    )
    move: list[str] = field(
        default_factory=list,
        metadata={"help": "FROM=TO@SECOND moves one partition's busiest group to another"},
    )
    grow_at: int = field(
        default=0,
        metadata={
            "help": "start the last partition as one node, and add its copies at this second"
        },
    )
    lead: int = field(
        default=35, metadata={"help": "seconds from the first machine's start to the load"}
    )
    duration: int = field(default=60, metadata={"help": "seconds of load"})
    settle: int = field(
        default=40, metadata={"help": "seconds after it, by which all must be healthy and at rest"}
    )
    rate: int = field(default=25000, metadata={"help": "commits a second for each partition"})
    workload: str = field(default="standard", metadata={"help": "as for `shardroot bench`"})
    bench: str = field(default="", metadata={"help": "more flags for each generator"})
    replicas: int = field(default=3, metadata={"help": "1 or 3"})
    catalogue: int = field(
        default=3,
        metadata={"help": "its nodes, on the first loaders. With 0, the rig confirms elections"},
    )
    nodes_per_host: int = field(default=1, metadata={"help": "each has its own port"})
    port: int = field(
        default=7400,
        metadata={"help": "the first port on each host. The rig tells the time on it, over UDP"},
    )
    shards: int = field(default=4096, metadata={"help": "in each store"})
    serve: str = field(default="--fsync-delay=1ms", metadata={"help": "more flags for each node"})
    faults: list[str] = field(
        default_factory=list, metadata={"help": f"any of {','.join(FAULT_KINDS)}"}
    )
    fault_partitions: int = field(
        default=0, metadata={"help": "only the first so many partitions get them; 0: all do"}
    )
    faults_until: int = field(
        default=0, metadata={"help": "no wave starts after this second, if it is not 0"}
    )
    fail_share: float = field(default=0.05, metadata={"help": "of the nodes, in each wave"})
    fault_seconds: int = field(
        default=8, metadata={"help": "a fault's length; waves are twice that apart"}
    )
    slow_ms: int = field(
        default=15, metadata={"help": "the slowest commits' stages are sampled from this wait up"}
    )
    floor: str = field(
        default="",
        metadata={"help": "the `shardroot-floor` to run afterwards on the same machines"},
    )
    floor_seconds: int = field(default=20, metadata={"help": "for how long"})
    root_sample: int = field(default=16, metadata={"help": "record one root in this many"})
    seed: int = field(default=0, metadata={"help": "decides the faults"})

    @staticmethod
    def add_arguments(parser: argparse.ArgumentParser) -> None:
        """Give `parser` a flag for each field."""
        for item in fields(Plan):
            is_list = item.default is MISSING
            parser.add_argument(
                "--" + item.name.replace("_", "-"),
                type=(lambda text: text.split(",")) if is_list else type(item.default),
                required=item.name == "hosts",
                default=[] if is_list else item.default,
                help=item.metadata["help"],
            )

    @staticmethod
    def of(args: argparse.Namespace) -> "Plan":
        """Take the plan out of parsed flags."""
        return Plan(**{item.name: getattr(args, item.name) for item in fields(Plan)})

    def __post_init__(self) -> None:
        if len(self.hosts) * self.nodes_per_host % self.replicas:
            raise SystemExit(f"the count of nodes must be a multiple of {self.replicas}")
        if unknown := set(self.faults) - set(FAULT_KINDS):
            raise SystemExit(f"no such fault: {', '.join(unknown)}")
        if self.replicas == 1 and (
            self.lose or {"old-disk", "empty-disk", "damage"} & set(self.faults)
        ):
            raise SystemExit("a lone node cannot survive losing its disk")
        if self.catalogue not in (0, 3):
            raise SystemExit("--catalogue is 0 or 3")
        if self.grow_at and self.replicas == 1:
            raise SystemExit("--grow-at needs three replicas")
        if {"tight-disk", "starve"} & set(self.faults) and self.nodes_per_host > 1:
            raise SystemExit("tight-disk and starve need one node on each host")
        if self.floor and not self.loaders:
            raise SystemExit("--floor needs --loaders")
        if self.lose and (not self.loaders or self.nodes_per_host > 1):
            raise SystemExit("--lose needs --loaders, and one node on each host")
        for loss in self.lose:
            if not re.fullmatch(r"[^=]+(=[^@]+(@\d+)?)?", loss) or self.lost - set(self.hosts):
                raise SystemExit("--lose takes HOST[=SPARE[@SECOND]], with a HOST of --hosts")
        if (self.groups or self.spares) and not self.catalogue:
            raise SystemExit("--groups, and a spare with no @SECOND, need the catalogue")
        if self.move and not (self.groups and self.loaders):
            raise SystemExit("--move needs --groups and --loaders")
        if not all(re.fullmatch(r"\d+=\d+@\d+", move) for move in self.move) or any(
            max(move.source, move.target) not in self.partitions for move in self.moves
        ):
            raise SystemExit("--move takes FROM=TO@SECOND, with two of the partitions")
        if self.lead <= -WITNESSES_START or self.settle <= REST:
            raise SystemExit(f"--lead must be above {-WITNESSES_START}, and --settle above {REST}")

    @cached_property
    def digest(self) -> bytes:
        """Tells this run from others on the same machines."""
        return hashlib.sha256(repr(self).encode()).digest()

    @property
    def end(self) -> int:
        """When the last checks are made."""
        return self.duration + self.settle

    @property
    def machines(self) -> list[str]:
        """Every machine that runs the rig."""
        return [*self.loaders, *self.hosts, *(swap.new.host for swap in self.replacements)]

    @property
    def admin(self) -> str:
        """The machine that starts the clock, and creates and watches the cluster."""
        return self.machines[0]

    @cached_property
    def nodes(self) -> list[Node]:
        """The nodes that the cluster starts with. Neighbouring hosts share a partition."""
        hosts = len(self.hosts)
        return [
            Node(self.hosts[at % hosts], self.port + at // hosts, at // self.replicas)
            for at in range(hosts * self.nodes_per_host)
        ]

    @property
    def catalogue_nodes(self) -> list[Node]:
        """The catalogue's nodes, which suffer no fault of the rig's."""
        first = self.port + self.nodes_per_host
        hosts = islice(cycle(self.loaders or [self.admin]), self.catalogue)
        return [Node(host, first + at, -1) for at, host in enumerate(hosts)]

    @property
    def lost(self) -> set[str]:
        """The hosts that are destroyed, with all that they recorded."""
        return {loss.partition("=")[0] for loss in self.lose}

    @cached_property
    def replacements(self) -> list[Replacement]:
        """The lost nodes that spares replace."""
        replacements = []
        for host, spare, *at in (re.split("[=@]", loss) for loss in self.lose if "=" in loss):
            old = self.nodes[self.hosts.index(host)]
            new = Node(spare, old.port, old.partition)
            replacements.append(Replacement(old, new, int(at[0]) if at else None))
        return replacements

    @property
    def spares(self) -> list[str]:
        """The spares that the cluster is given, each in the zone of the node that will be lost."""
        return [
            f"zone{self.nodes.index(swap.old) % self.replicas}={swap.new.addr}"
            for swap in self.replacements
            if swap.at is None
        ]

    @property
    def replace_after(self) -> int:
        """The seconds that a node must be missing. None of the rig's own faults lasts so long."""
        return 2 * self.fault_seconds

    @cached_property
    def moves(self) -> list[Move]:
        """The groups that change partitions."""
        return [Move(*map(int, re.split("[=@]", move))) for move in self.move]

    def group(self, partition: int, rank: int) -> str:
        """Name one of the load's groups that `partition` starts with. Rank 0 is its busiest."""

        def home(name: str) -> int:
            position = int.from_bytes(hashlib.sha256(name.encode()).digest()[:6])
            return position * len(self.partitions) >> 48

        names = (name for n in count() if home(name := f"bench{n}") == partition)
        return next(islice(names, rank, None))

    @property
    def last_nodes(self) -> list[Node]:
        """The nodes that the cluster ends with."""
        heirs = {swap.old: swap.new for swap in self.replacements}
        return [heirs.get(node, node) for node in self.nodes]

    @property
    def partitions(self) -> range:
        """Every partition's number."""
        return range(len(self.nodes) // self.replicas)

    def members(self, partition: int) -> list[Node]:
        """Give a partition's first nodes. A client must find any later one by itself."""
        return self.nodes[partition * self.replicas : (partition + 1) * self.replicas]

    @property
    def growing(self) -> int | None:
        """The partition that starts as a lone node, and whose other members start blank."""
        return self.partitions[-1] if self.grow_at else None

    def target(self, partition: int) -> list[str]:
        """Give the flags that aim a command at a partition."""
        return [self.seeds(partition), f"--partition={partition}"]

    def seeds(self, partition: int) -> str:
        """Give the flag that names a partition's first nodes."""
        return "--addr=" + ",".join(node.addr for node in self.members(partition))

    def nodes_on(self, host: str) -> list[Node]:
        """Give the nodes that `host` runs."""
        spares = [swap.new for swap in self.replacements]
        return [node for node in self.nodes + spares if node.host == host]

    def loads(self, host: str) -> dict[int, float]:
        """Give the rate that `host` sends to each partition."""
        if self.loaders:
            senders = zip(self.partitions, cycle(self.loaders))
            return {partition: self.rate for partition, sender in senders if sender == host}
        rates: dict[int, float] = {}
        for node in self.nodes_on(host):
            rates[node.partition] = rates.get(node.partition, 0) + self.rate / self.replicas
        return rates

    def witnessed(self, host: str) -> set[int]:
        """Give the partitions that `host` has a witness for."""
        return {node.partition for node in self.nodes_on(host)} | self.loads(host).keys()

    def schedule(self) -> list[Fault]:
        """Draw waves of faults, each with at most one node of a partition."""
        draw = random.Random(self.seed)
        partitions = [
            p for p in self.partitions[: self.fault_partitions or None] if p != self.growing
        ]
        hit = min(len(partitions), max(1, round(self.fail_share * len(self.nodes))))
        length = self.fault_seconds
        last = min(self.faults_until or self.duration, self.duration - 2 * length)
        waves = range(length, last + 1, 2 * length)
        return [
            Fault(draw.choice(self.faults), draw.choice(self.members(partition)), at)
            for at in (waves if self.faults else ())
            for partition in draw.sample(partitions, hit)
        ]

    def topology(self) -> str:
        """Give the file for `cluster init`."""
        lines = [
            'cluster = "rig"',
            f"replicas = {self.replicas}",
            f"shards = {self.shards}",
            f"catalogue = {[node.addr for node in self.catalogue_nodes]}" if self.catalogue else "",
            "[zones]",
        ]
        for zone in range(self.replicas):
            nodes = self.nodes[zone :: self.replicas]
            addrs = [node.addr for node in nodes if zone == 0 or node.partition != self.growing]
            lines.append(f"zone{zone} = {json.dumps(addrs)}")
        for partition in self.partitions:
            members = self.members(partition)[: 1 if partition == self.growing else None]
            addrs = [node.addr for node in members]
            lines += ["[[partition]]", f"nodes = {json.dumps(addrs)}"]
        return "\n".join(lines) + "\n"
