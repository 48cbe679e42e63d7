"""What clients do during an upgrade, and the check of all that they were told."""

import collections
import itertools
import json
import random
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass

from mixed import NEW, OLD, PATIENCE_S, Mixed, Node, call, expect, run, say

import rig
from rig import TMP, Json, lines, within

GROUPS = [f"g{n}" for n in range(8)]
BULK_PER_S = 400
LONGEST_COMMIT_S = 0.2


@dataclass
class Sent:
    name: str
    answer: Json
    took_s: float

    @property
    def is_saved(self) -> bool:
        return "error" not in self.answer


def receiver(name: str) -> str:
    return GROUPS[int(name) % len(GROUPS)]


def request(group: str, name: str) -> Json:
    """Each of its three parts would show if it applied twice."""
    own = [
        {"op": "add", "key": f"own/{name}", "by": 1},
        {"op": "append", "prefix": "log/", "value": name},
    ]
    letter = {"group": receiver(name), "ops": [{"op": "add", "key": f"in/{name}", "by": 1}]}
    return {"group": group, "ops": own, "send": [letter]}


def owned(events: list[Json]) -> dict[str, list[str]]:
    """The names in a feed, for each group in order."""
    names = collections.defaultdict(list)
    for event in events:
        keys = (op.get("key", "") for op in event.get("ops", []))
        names[event.get("group")] += [key[4:] for key in keys if key.startswith("own/")]
    return names


class Traffic:
    def __init__(self, pool: Mixed, seed: int) -> None:
        self.pool, self.dice = pool, random.Random(seed)
        self.flags = (*pool.at, "--timeout", f"{PATIENCE_S}s")
        self.names, self.ended = itertools.count(), threading.Event()
        self.sent: dict[str, list[Sent]] = {group: [] for group in GROUPS}
        self.moves, self.failed_moves, self.bulk = 0, [], collections.Counter()
        self.late_moves = 0
        self.crashes: list[str] = []
        run(OLD, "retention", "set", *self.flags, "--groups", "--keys", "in/", "--after", "1h")
        self.feeds = {binary: self.follow(binary) for binary in (OLD, NEW)}
        expect(within(PATIENCE_S, lambda: all(self.feeds.values())), "a feed does not start")
        self.first_cursor = self.feeds[OLD][0]["cursor"]
        self.once = [
            {"group": it, "id": {"client": it, "n": 1}, "ops": [{"op": "add", "key": "n", "by": 1}]}
            for it in GROUPS
        ]
        self.receipts = run(OLD, "apply", *self.flags, stdin=lines(self.once))
        writers = zip(GROUPS, itertools.cycle((OLD, NEW)))
        self.threads = [self.spawn(self.write, *it) for it in writers]
        self.threads += [self.spawn(self.fill), self.spawn(self.move)]

    def spawn(self, work: Callable[..., None], *args: object) -> threading.Thread:
        def guarded() -> None:
            try:
                work(*args)
            except Exception as error:
                self.crashes.append(f"{work.__name__}{args}: {error!r}")

        (thread := threading.Thread(target=guarded, daemon=True)).start()
        return thread

    def start(self, binary: str, *args: object) -> subprocess.Popen[str]:
        with (TMP / "clients.log").open("ab") as log:
            pipes = dict(stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=log, text=True)
            return rig.cleanup.start([binary, *args, *self.flags], **pipes)

    def follow(self, binary: str, *args: object) -> list[Json]:
        events: list[Json] = []
        feed = self.start(binary, "watch", "--groups", *args)
        self.spawn(lambda: collections.deque(map(events.append, map(json.loads, feed.stdout)), 0))
        return events

    def ticks(self, period_s: float) -> Iterator[None]:
        while not self.ended.wait(period_s):
            yield

    def write(self, group: str, binary: str) -> None:
        client = self.start(binary, "apply")
        for _ in self.ticks(0.03):
            name, began = f"{next(self.names):08}", time.monotonic()
            client.stdin.write(lines([request(group, name)]))
            client.stdin.flush()
            answer = json.loads(client.stdout.readline())
            self.sent[group].append(sent := Sent(name, answer, time.monotonic() - began))
            if not sent.is_saved or sent.took_s > LONGEST_COMMIT_S:
                say(group, f"waited {sent.took_s:.2f} s for", answer.get("seq", answer))

    def fill(self) -> None:
        """Enough bytes that each release flushes and merges the other's commits."""
        client, noise = self.start(OLD, "apply"), random.Random(0)
        for _ in self.ticks(0.1):
            batch = [
                {
                    "op": "put",
                    "key": f"k{noise.randrange(300)}",
                    "value": noise.randbytes(500).hex(),
                }
                for _ in range(BULK_PER_S // 10)
            ]
            client.stdin.write(
                lines({"group": f"b{n % 16}", "ops": [it]} for n, it in enumerate(batch))
            )
            client.stdin.flush()
            self.bulk.update(json.loads(client.stdout.readline()).get("error") for _ in batch)

    def move(self) -> None:
        # Each restart of a lone node may cancel one move from it, as the manual says.
        lone_homes: dict[str, Node | None] = {}
        cancelled = 0
        for _, binary in zip(self.ticks(1), itertools.cycle((OLD, NEW))):
            to = self.dice.randrange(len(self.pool.partitions))
            where = ("--group", group := self.dice.choice(GROUPS), "--to", to)
            has_risen = self.pool.has_risen
            done = call(binary, "cluster", "move", *self.flags, *where)
            self.moves += '"tenure"' in done.stdout
            say("moving", *where, done.stdout.strip() or done.stderr.strip())
            self.late_moves += has_risen and '"tenure"' in done.stdout
            lone, crew = lone_homes.get(group), self.pool.partitions[to]
            if not done.returncode:
                lone_homes[group] = crew[0] if len(crew) == 1 else None
            elif lone and cancelled < lone.starts - 1 and "was reconciled" in done.stderr:
                cancelled += 1
            else:
                self.failed_moves.append(done.stderr)

    def await_progress(self) -> None:
        """Until every group has saved a few more commits."""

        def saved(group: str) -> int:
            return sum(it.is_saved for it in self.sent[group])

        due = {group: saved(group) + 5 for group in GROUPS}
        has_all = within(PATIENCE_S, lambda: all(saved(it) >= due[it] for it in GROUPS))
        expect(has_all, f"commits have stopped: {self.crashes}")

    def erase(self, binary: str) -> None:
        """A group that nobody else writes to is gone afterward, whatever its nodes run."""
        group = f"erased{next(self.names)}"
        put = {"group": group, "ops": [{"op": "put", "key": "k", "value": "secret"}]}
        run(binary, "apply", *self.flags, stdin=lines([put]))
        run(binary, "erase", *self.flags, "--group", group)
        expect(not self.keys(group), f"{group} outlives its erasure")

    def stop(self) -> None:
        expect(within(PATIENCE_S, lambda: self.late_moves), "no move ends after the upgrade")
        self.ended.set()
        for thread in self.threads:
            thread.join()
        expect(not self.crashes, f"a client has ended: {self.crashes}")

    def all_sent(self) -> list[Sent]:
        return [it for sent in self.sent.values() for it in sent]

    def keys(self, group: str) -> dict[str, str]:
        pages = run(NEW, "scan", *self.flags, "--group", group, "--limit", 1_000_000)
        return {it["key"]: it["value"] for page in pages for it in page["entries"]}

    def check_data(self) -> dict[str, list[str]]:
        """Gives the names of the commits that applied, for each group in order."""
        held = {group: self.keys(group) for group in GROUPS}
        applied = {}
        for group, sent in self.sent.items():
            keys = held[group]
            applied[group] = [it.name for it in sent if f"own/{it.name}" in keys]
            for it in sent:
                has = f"own/{it.name}" in keys
                expect(has or not it.is_saved, f"{group} has lost {it}")
                expect(not has or it.answer.get("error") != "refused", f"{group} has {it}")
                for key in it.answer.get("appended", []):
                    expect(keys.get(key) == it.name, f"{group} lacks the key of {it}")
            log = [value for key, value in keys.items() if key.startswith("log/")]
            expect(log == applied[group], f"the appended keys of {group} are not its commits")
        due = {f"in/{name}": receiver(name) for names in applied.values() for name in names}

        def arrived() -> dict[str, str]:
            held.update((group, self.keys(group)) for group in GROUPS)
            return {key: it for it in GROUPS for key in held[it] if key.startswith("in/")}

        within(PATIENCE_S, lambda: due.keys() <= arrived().keys(), 0.5)
        expect(
            (came := arrived()) == due, f"letters differ: {sorted(came.keys() ^ due.keys())[:9]}"
        )
        counts = {v for it in held.values() for k, v in it.items() if not k.startswith("log/")}
        expect(counts == {"1"}, "something has applied twice")
        expect(len(run(NEW, "retention", "list", *self.flags, "--groups")) == 1, "the rule is gone")
        return applied

    def check(self) -> None:
        """No fault lasts as long as a request may wait, so none may fail."""
        failed = [it for it in self.all_sent() if not it.is_saved] + self.failed_moves
        expect(not failed and set(self.bulk) == {None}, f"{self.bulk} and {failed[:3]} failed")
        again = run(NEW, "apply", *self.flags, stdin=lines(self.once))
        for first, later in zip(self.receipts, again, strict=True):
            expect(first["seq"] == later.get("seq"), f"the receipt {first} has become {later}")
        applied = self.check_data()
        feeds = {f"the feed of {binary}": events for binary, events in self.feeds.items()}
        for binary in () if self.pool.history_s else (OLD, NEW):
            feeds[f"an old cursor in {binary}"] = self.follow(binary, "--from", self.first_cursor)
        for what, events in feeds.items():

            def differing(events: list[Json] = events) -> list[str]:
                names = owned(events[:])
                return [group for group in GROUPS if names[group] != applied[group]]

            within(PATIENCE_S, lambda: not differing(), 0.2)
            expect(not differing(), f"{what} differs from the commits of {differing()}")
            expect(not any("reset" in it for it in events), f"{what} was reset")

    def summary(self) -> str:
        return f"{len(self.all_sent())} letters, {self.bulk.total()} puts, {self.moves} moves"
