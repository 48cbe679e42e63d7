"""Scans with limits over many runs, with the kinds of key for which a scan may skip some."""

from itertools import islice
from time import sleep

from machine import wait_until
from model import Model
from record import Json
from scenarios import Plan, Scenario, Story

PAGES = 3
CHATS = 40


class Chats:
    """Messages under rising ids, under a counter for each chat, and under ids in no order."""

    def __init__(self, scenario: Scenario) -> None:
        scenario.create()
        self.rig, self.random, self.node = scenario.rig, scenario.random, scenario.nodes[0]
        self.shards = scenario.plan.shards
        self.model = Model(self.shards)
        # The same scans are asked every time, since a store remembers their answers.
        self.scans = [self.scan() for _ in range(400)]

    def place(self) -> tuple[int, str]:
        """A shard and a prefix. Most chats are seldom written, so they end in old runs."""
        chat = int(CHATS * self.random.random() ** 4)
        return chat % self.shards, f"{self.random.choice('cde')}/{chat}/m/"

    def scan(self) -> Json:
        chat = self.random.randrange(CHATS + 1)
        prefix = f"{self.random.choice('cde')}/{chat}/m/"
        where: Json = {"prefix": prefix[: self.random.choice([2, 3, -2, None, None, None])]}
        if self.random.random() < 0.2:
            where = {"start": prefix, "end": f"{prefix}{self.random.randrange(40_000):020}"}
        reverse, limit = self.random.random() < 0.8, self.random.choice([1, 2, 20, 50])
        return {"shard": chat % self.shards, **where, "reverse": reverse, "limit": limit}

    def ops(self) -> list[Json]:
        (shard, prefix), draw = self.place(), self.random.random()
        value, seq = self.random.randbytes(300).hex(), len(self.model.applied)
        if draw < 0.01:
            span = {"shard": shard, "start": prefix, "end": f"{prefix}~"}
            if draw < 0.002:
                return [{"op": "delete_range", **span, "before_seq": self.random.randint(1, seq)}]
            if draw < 0.004:
                start = f"{prefix}{self.random.randint(seq // 2, seq):020}"
                return [{"op": "delete_range", **span, "start": start}]
            # The newest or the oldest keys, one by one, which leaves a gap to walk.
            doomed = islice(self.model.span(span | {"reverse": draw < 0.008}, seq), 40)
            if ops := [{"op": "delete", "shard": shard, "key": entry["key"]} for entry in doomed]:
                return ops
        if prefix[0] == "c" and draw < 0.99:
            return [{"op": "append", "shard": shard, "prefix": prefix, "value": value}]
        number = self.random.randrange(60_000)  # An edit of the past, or an id from the future.
        if prefix[0] == "d":
            number = int(self.model.get(shard, f"n/{prefix}", seq)["value"] or 0)
        put = {"op": "put", "shard": shard, "key": f"{prefix}{number:020}", "value": value}
        return [put, {"op": "add", "shard": shard, "key": f"n/{prefix}", "by": 1}]

    def write(self, count: int) -> None:
        commits = []
        for _ in range(count):
            commits.append({"ops": self.ops()})
            self.model.apply(commits[-1])
        self.rig.run("apply", *self.rig.target(), given=commits)

    def expected(self, scan: Json, pages: int) -> list[Json]:
        if "prefix" in scan:
            scan = scan | {"start": scan["prefix"], "end": scan["prefix"] + "~"}
        return list(islice(self.model.span(scan, len(self.model.applied)), pages * scan["limit"]))

    def served(self) -> list[list[Json]]:
        """Each scan's first pages, joined."""
        answers: list[list[Json]] = [[] for _ in self.scans]
        asking = dict(enumerate(self.scans))
        for _ in range(PAGES):
            given = [{"scan": scan} for scan in asking.values()]
            pages = self.rig.run("apply", *self.rig.target(), given=given)
            for at, page in zip(list(asking), pages, strict=True):
                answers[at] += page["entries"]
                scan = asking.pop(at)
                if "cursor" in page:
                    asking[at] = scan | {"cursor": page["cursor"]}
        return answers

    def observed(self, scan: Json) -> list[Json]:
        flags = [f"--{name}={value}" for name, value in scan.items() if name != "reverse"]
        flags += ["--reverse"] if scan["reverse"] else []
        return list(self.rig.run("scan", "--dir", self.node.dir, *flags)[0]["entries"])

    def check(self, rule: str) -> None:
        answers = self.served() + self.served()
        expected = [self.expected(scan, PAGES) for scan in self.scans] * 2
        sleep(1.1)  # An observer may lag by a second.
        for scan in self.random.sample(self.scans, 20):
            answers.append(self.observed(scan))
            expected.append(self.expected(scan, 1))
        tables = len(list(self.node.dir.glob("tables/*.table")))
        self.rig.fact(rule, tables=tables, answers=answers, expected=expected)


def run(scenario: Scenario) -> None:
    rig, chats = scenario.rig, Chats(scenario)
    for _ in range(3):
        for count in (6000, 4000, 3000):
            chats.write(count)
            chats.check("Reads: scans over many runs")
        # A crash drops the tables that no checkpoint names.
        wait_until("a checkpoint", lambda: not chats.node.gauges()["replay_bytes"])
        chats.write(100)
        scenario.kill_all()
        scenario.heal()
        rig.run("apply", *rig.target(), given=[{"ops": []}])
        chats.check("Reads: scans after a crash")
        rig.run("compact", *rig.target())
        chats.check("Reads: scans after a compaction")


STORIES: dict[str, Story] = {"scans": (run, Plan(1, "folder", 2, "--memory 4MiB", []))}
