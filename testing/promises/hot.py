"""A few conversations that everyone changes, and reads with the same scans, on all three copies."""

from collections import deque
from dataclasses import replace

from actors import Client
from judge import judge
from record import SPREAD, TAGS, Call, Json, Record
from scenarios import Plan, S, Scenario, Story
from workload import Workload

# Each is a shard and a prefix. The first takes most of the traffic.
ROOMS = [(0, "r/0/m/"), (0, "r/1/m/"), (1, "r/2/m/")]


class Talker(Workload):
    """Posts, and edits or deletes what it has just read. Its counters get deleted too."""

    def __init__(self, name: str, seed: str, shards: int, writes: float) -> None:
        super().__init__(name, seed, shards, identities=True)
        self.writes = writes
        self.seen = {prefix: deque([f"{prefix}{0:020}"], maxlen=40) for _, prefix in ROOMS}

    def next(self) -> tuple[str, Json]:
        return self.commit() if self.random.random() < self.writes else ("", self.read())

    def learn(self, call: Call) -> None:
        super().learn(call)
        for entry in call.result.get("entries", []):
            self.seen[entry["key"][:-20]].append(entry["key"])

    def room(self) -> tuple[int, str, str]:
        """With the key of a message that was lately seen there."""
        shard, prefix = self.random.choices(ROOMS, [8, 1, 1])[0]
        return shard, prefix, self.random.choice(self.seen[prefix])

    def commit(self) -> tuple[str, Json]:
        self.number += 1
        tag = f"{self.name}#{self.number}"
        # The padding makes flushes, so that the latest messages lie in several runs.
        padding = self.random.randbytes(2000).hex()
        ops = [
            self.op(),
            self.count(),
            {"op": "put", "shard": self.random.randrange(2), "key": self.key(), "value": padding},
            {"op": "append", "shard": 2, "prefix": TAGS, "value": tag},
        ]
        commit: Json = {"ops": ops, "id": {"client": self.name, "n": self.number}}
        if self.known and self.random.random() < 0.15:
            commit["if"] = [self.known[-1]]
        return tag, commit

    def op(self) -> Json:
        (shard, prefix, key), draw = self.room(), self.random.random()
        value = self.random.randbytes(20).hex()
        if draw < 0.5:
            return {"op": "append", "shard": shard, "prefix": prefix, "value": value}
        if draw < 0.75:
            return {"op": "put", "shard": shard, "key": key, "value": value}
        if draw < 0.98:
            return {"op": "delete", "shard": shard, "key": key}
        start, end = self.random.choice([(key, f"{prefix}~"), (prefix, key)])
        before = {"before_seq": max(1, self.seq - 30)} if draw < 0.99 else {}
        return {"op": "delete_range", "shard": shard, "start": start, "end": end, **before}

    def count(self) -> Json:
        """Each way to change a key that an `add` has just read."""
        draw, key = self.random.random(), f"n/{self.random.randrange(3)}"
        if draw < 0.85:
            return {"op": "add", "shard": 0, "key": key, "by": 1}
        if draw < 0.9:
            return {"op": "put", "shard": 0, "key": key, "value": str(self.number)}
        if draw < 0.94:
            return {"op": "delete", "shard": 0, "key": key}
        before = {"before_seq": max(1, self.seq)} if draw < 0.97 else {}
        return {"op": "delete_range", "shard": 0, "start": key, "end": "n/~", **before}

    def read(self) -> Json:
        (shard, prefix, key), draw = self.room(), self.random.random()
        if draw < 0.1:
            return {"get": {"shard": 0, "key": f"n/{self.random.randrange(3)}"}}
        if draw < 0.4:
            return {"get": {"shard": shard, "key": key}}
        span = {"shard": shard, "start": prefix, "end": f"{prefix}~"}
        return {"scan": {**span, "reverse": draw < 0.9, "limit": self.random.choice([5, 30])}}


def stale_answers(record: Record) -> list[Call]:
    """Answers given again, just after the same scan showed one of their entries to be outdated."""
    last: dict[str, Call] = {}
    forged = []
    for call in record.calls:
        if not call.stream.startswith(SPREAD) or not call.result.get("entries"):
            continue
        scan, entries = str(call.request), call.result["entries"]
        old, last[scan] = last.get(scan, call), call
        low, high = sorted([entries[0]["key"], entries[-1]["key"]])
        outdated = any(low <= e["key"] <= high and e not in entries for e in old.result["entries"])
        if outdated and old.received < call.sent:
            now = call.received + 0.001
            forged.append(replace(old, stream=f"{SPREAD} {now}", sent=now, received=now + 0.001))
    return forged


class Hot(Scenario):
    def load(self) -> None:
        rig = self.rig

        def talker(name: str, writes: float) -> Talker:
            return Talker(name, rig.seed, self.plan.shards, writes)

        def spread() -> list[str]:
            return [*rig.target(), "--follower-reads"]

        self.clients.append(Client(rig, talker("serial", 0.3), 1, 200, spread))
        self.clients.append(Client(rig, talker("bursts", 0.7), 24, 300, rig.target))
        self.spread = Client(rig, talker(SPREAD, 0), 4, 400, spread)


def run(scenario: Scenario) -> None:
    rig, record = scenario.rig, scenario.rig.record
    Hot(rig, scenario.plan).run(40)
    forged = stale_answers(record)
    verdict = judge(replace(record, calls=record.calls + forged))
    caught = sum(name == "Reads: linearizable on followers" for name, _ in verdict.violations)
    rig.fact("Forgeries: stale answers to repeated scans", forged=len(forged), caught=caught)


FAULTS = [S.kill_one, S.pause, S.handovers, S.cut_off_with_a_reader, S.cut_one_way, S.compact]
STORIES: dict[str, Story] = {
    "hot": (run, Plan(3, "folder", 4, "--memory 16MiB", list(FAULTS), wired=True))
}
