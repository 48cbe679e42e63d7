"""Crashes at tens of thousands of commits a second over 4,096 shards, and the rest after them."""

import gc
import struct
from collections import deque
from contextlib import suppress
from functools import partial
from signal import SIGCONT, SIGSTOP
from time import monotonic, sleep

from actors import Client, follow, watch
from machine import Node, comes_true
from record import MIB, SPREAD, TAGS, Call, Json
from resources import DUE_AT_REST, rest
from scenarios import Plan, Scenario, Story
from workload import Reader, Workload

# States that only a busy store reaches. A run that misses one says NOT EXERCISED.
FAST = "seconds at over 20,000 commits"
OVERLAP = "seconds with several syncs at once"
WIDE = "batches of over 256 commits"
BOOKED = "crashes with space booked"
STATES = [FAST, OVERLAP, WIDE, BOOKED]
REPLAY = "catch-ups from over 16 MiB behind"
REFILL = "catch-ups from an empty disk"
REQUIRED = [f"lone node, {state}" for state in STATES]
REQUIRED += [f"three copies, {state}" for state in [*STATES, REPLAY, REFILL]]

ENTRY = struct.Struct("<IIQ")  # The header of an entry in a shard's log, from format.md.
FLOODS, RATE, STOCK = 3, 11_000, 200_000


class Flood(Workload):
    """Commits to 2 to 5 of all shards, on the keys that other clients use. Made in advance."""

    def __init__(self, name: str, seed: str, shards: int, identities: bool) -> None:
        super().__init__(name, seed, shards, identities)
        self.values = [self.random.randbytes(size).hex() for size in [20, 125, 400] * 3000]
        self.stock = deque(self.commit() for _ in range(STOCK))

    def next(self) -> tuple[str, Json]:
        return self.stock.popleft() if self.stock else self.commit()

    def learn(self, call: Call) -> None:
        pass

    def shard(self) -> int:
        return int(self.random.random() * (self.shards - 1))

    def commit(self) -> tuple[str, Json]:
        self.number += 1
        tag = f"{self.name}#{self.number}"
        ops = [{"op": "append", "shard": self.shard(), "prefix": TAGS, "value": tag}]
        ops += [self.op() for _ in range(self.random.randint(1, 4))]
        identity = {"id": {"client": self.name, "n": self.number}} if self.identities else {}
        return tag, {"ops": ops, **identity}

    def op(self) -> Json:
        draw, shard = self.random.random(), self.shard()
        if draw < 0.05:
            return {"op": "add", "shard": shard, "key": "n/0", "by": 1}
        key = f"k/{self.random.getrandbits(4):03}"
        if draw < 0.1:
            return {"op": "delete", "shard": shard, "key": key}
        return {"op": "put", "shard": shard, "key": key, "value": self.random.choice(self.values)}


def booked(node: Node) -> int:
    """Disk space past the logs' ends. A block or two may be the file system's own."""
    total = 0
    for path in node.dir.glob("logs/*.log"):
        with suppress(FileNotFoundError):
            stat = path.stat()
            spare = stat.st_blocks * 512 - stat.st_size
            total += spare if spare > 16384 else 0
    return total


def log_ends(node: Node) -> Json:
    """The highest `seq` in any shard's log, and the logs that end within an entry."""
    highest, ragged = 0, []
    for path in node.dir.glob("logs/*.log"):
        with suppress(FileNotFoundError):
            data, at = path.read_bytes(), 0
            while at + ENTRY.size <= len(data):
                _, length, seq = ENTRY.unpack_from(data, at)
                highest, at = max(highest, seq), at + ENTRY.size + length
            ragged += [path.name] if at != len(data) else []
    return {"highest": highest, "ragged": ragged}


class Busy:
    def __init__(self, scenario: Scenario) -> None:
        gc.disable()  # A collection over a record of this size would stop the load for seconds.
        self.scenario, self.rig, self.nodes = scenario, scenario.rig, scenario.nodes
        self.kind = "lone node" if scenario.plan.replicas == 1 else "three copies"
        rig, shards = self.rig, scenario.plan.shards
        floods = [Flood(f"flood-{n}", rig.seed, shards, identities=n == 0) for n in range(FLOODS)]
        scenario.create()

        def patient(*flags: str) -> list[str]:
            return [*rig.target(), "--timeout", "5m", *flags]

        self.floods = [Client(rig, flood, 768, RATE, patient) for flood in floods]
        mixed = Workload("mixed", rig.seed, shards, identities=True)
        scenario.clients += [*self.floods, Client(rig, mixed, 8, 100, rig.target)]
        if scenario.plan.replicas == 3:
            reads = Reader(SPREAD, rig.seed, shards, identities=False)
            scenario.spread = Client(rig, reads, 2, 100, partial(patient, "--follower-reads"))
        rig.background(partial(watch, rig, None))
        for node in self.nodes:
            rig.background(partial(follow, rig, node))

    def count(self, state: str, times: int = 1) -> None:
        self.rig.tally.checked[f"Load: {self.kind}, {state}"] += times

    def second(self) -> None:
        """Lets the load run for a second, and notes what the leader went through."""
        node, began = self.scenario.by_role()[0], monotonic()
        before = node.gauges()
        sleep(1)
        after, took = node.gauges(), monotonic() - began
        if "syncs" in before and "syncs" in after:
            rate = (after["seq"] - before["seq"]) / took
            syncs = (after["sync_micros"] - before["sync_micros"]) / 1e6 / took
            self.count(FAST, rate > 20_000)
            self.count(OVERLAP, syncs > 1)
            self.rig.note(f"{rate:.0f} commits/s, {syncs:.1f} syncs at once")

    def surge(self, seconds: int) -> None:
        """Runs for at least that long, and until space is booked."""
        self.scenario.heal()
        for second in range(40):
            if second >= seconds and any(booked(node) > 256 * MIB for node in self.nodes):
                return
            self.second()

    def before_a_crash(self, nodes: list[Node]) -> None:
        self.count(BOOKED, any(booked(node) > 256 * MIB for node in nodes))

    def kill_lone(self, last: bool = False) -> None:
        """Holds the clients back, so that the logs can be read as recovery left them."""
        (node,) = self.nodes
        self.before_a_crash([node])
        node.stop()
        for client in self.scenario.clients if last else []:
            client.finishing.set()
        held = [client.process for client in self.scenario.clients if client.process]
        for process in held:
            process.send_signal(SIGSTOP)
        crashed = log_ends(node)["highest"]
        node.start()
        self.scenario.heal()
        name = "Whole: no log runs past the recovered root"
        self.rig.fact(name, seq=node.gauges()["seq"], crashed=crashed, **log_ends(node))
        for process in held:
            process.send_signal(SIGCONT)

    def kill_leader(self) -> None:
        """It stays away while the others go on, and catches up under load."""
        node, other, _ = self.scenario.by_role()
        self.before_a_crash([node])
        node.stop()
        left_at = other.gauges()["record_bytes"]
        far = comes_true(10, lambda: other.gauges().get("record_bytes", 0) > left_at + 48 * MIB)
        node.start()
        self.count(REPLAY, self.catch_up() and far)

    def empty_a_disk(self) -> None:
        self.scenario.emptied_disk()
        self.count(REFILL, self.catch_up())

    def catch_up(self) -> bool:
        """Whether it did so under full load. That is eased after 20 s, to bound the record."""
        began = monotonic()
        in_time = comes_true(20, self.scenario.is_healthy)
        for flood in self.floods:
            flood.rate = RATE / 20
        self.scenario.heal()
        for flood in self.floods:
            flood.rate = RATE
        self.rig.note(f"caught up in {monotonic() - began:.0f} s")
        return in_time

    def power_loss(self) -> None:
        self.before_a_crash(self.nodes)
        self.scenario.power_loss()

    def end(self, rule: str) -> None:
        scenario, rig = self.scenario, self.rig
        scenario.drain()
        receipts = (call.result for call in rig.record.calls if call.outcome == "ok" and call.tag)
        self.count(WIDE, sum(r["root_seq"] - r["seq"] == 256 for r in receipts))
        comes_true(DUE_AT_REST, lambda: not any(map(booked, self.nodes)))
        for node in self.nodes:
            rig.fact(rule, booked=booked(node))
        rest(rig)
        scenario.finish()


def lone(scenario: Scenario) -> None:
    busy = Busy(scenario)
    busy.surge(2)
    busy.kill_lone()
    busy.surge(3)
    busy.power_loss()
    busy.surge(5)
    busy.end("Space: booked space comes back at rest")


def crash_and_rest(scenario: Scenario) -> None:
    """The load ends with the crash, so the space was booked by a process that is gone."""
    busy, rig = Busy(scenario), scenario.rig
    busy.surge(2)
    busy.kill_lone(last=True)
    scenario.drain()
    scenario.ask(rig.target(), {"ops": []})
    busy.end("Space: booked space comes back after a crash")


def three(scenario: Scenario) -> None:
    busy = Busy(scenario)
    busy.surge(2)
    busy.kill_leader()
    busy.surge(1)
    busy.power_loss()
    busy.surge(1)
    busy.empty_a_disk()
    busy.surge(2)
    busy.end("Space: booked space comes back at rest")


def plan(replicas: int) -> Plan:
    flags = "--memory 256MiB"
    return Plan(replicas, "large ext4", 4096, flags, [], fsync_delay=0.008, history="256MiB")


STORIES: dict[str, Story] = {
    "busy-lone": (lone, plan(1)),
    "busy-crash": (crash_and_rest, plan(1)),
    "busy-three": (three, plan(3)),
}
