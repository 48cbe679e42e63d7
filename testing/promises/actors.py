"""The clients and observers that run beside the faults, and record what they get."""

import json
import threading
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from itertools import count
from time import monotonic, sleep

from machine import Node, Process, Rig, end, lines, tell, wait_until
from record import Call, Feed, Json, Sighting
from workload import Workload


class Client:
    """Feeds `apply`, starts it again when it dies, and retries what it has no answer for."""

    def __init__(
        self, rig: Rig, work: Workload, window: int, rate: float, flags: Callable[[], list[str]]
    ) -> None:
        self.rig, self.work, self.window, self.rate, self.flags = rig, work, window, rate, flags
        self.process: Process | None = None
        self.again: deque[Call] = deque()
        self.waiting: deque[Call] = deque()
        self.finishing = threading.Event()
        self.born, self.is_outdated = "", threading.Event()
        self.thread = rig.background(self.run)

    def renew_born(self) -> None:
        for line in self.rig.attempt("status", *self.flags())[1]:
            self.born = line.get("fence") or self.born

    def keep_born(self) -> None:
        while not self.is_done():
            if self.is_outdated.wait(0.2):
                self.is_outdated.clear()
                self.renew_born()

    def next(self) -> tuple[str, Json]:
        """The workload's next request. A node wants `born` if it may change nothing."""
        tag, request = self.work.next()
        if self.born and "id" in request and request.keys() & {"if", "skip_unchanged"}:
            request["id"].setdefault("born", self.born)
        return tag, request

    def is_done(self) -> bool:
        settled = self.finishing.is_set() and not self.waiting and not self.again
        return settled or self.rig.stopping.is_set()

    def run(self) -> None:
        if self.work.identities and "--dir" not in self.flags():
            self.born = "0"
            self.renew_born()
            self.rig.background(self.keep_born)
        for run in count():
            self.session(f"{self.work.name}/{run}")
            self.again.extend(call for call in self.waiting if "id" in call.request)
            self.waiting.clear()
            if self.is_done():
                return
            sleep(0.2)

    def session(self, stream: str) -> None:
        self.process = process = self.rig.spawn(self.work.name, "apply", *self.flags())
        assert process.stdin
        reader = self.rig.background(lambda: self.listen(process))
        self.again = deque(sorted(self.again, key=lambda call: call.request["id"]["n"]))
        with suppress(BrokenPipeError), process.stdin:
            while process.poll() is None and not self.is_done():
                burst, text = self.window - len(self.waiting), ""
                for _ in range(burst):
                    if self.again:
                        tag, request = self.again[0].tag, self.again.popleft().request
                    elif self.finishing.is_set():
                        break
                    else:
                        tag, request = self.next()
                    call = Call(stream, tag, request, monotonic())
                    self.waiting.append(call)
                    self.rig.record.calls.append(call)
                    text += json.dumps(request) + "\n"
                tell(process, text)
                sleep(max(1, burst) / self.rate)
        reader.join()

    def listen(self, process: Process) -> None:
        for _, received, result in lines(process):
            call = self.waiting[0]
            call.received, call.result = received, result
            self.work.learn(call)
            if call.outcome not in ("ok", "conflict"):
                self.rig.complaints[f"apply: {result}"] += 1
            if call.outcome == "refused" and call.request.get("id", {}).get("born") == self.born:
                self.is_outdated.set()
            if call.outcome == "unknown" and "id" in call.request:
                self.again.append(call)
            self.waiting.popleft()


class Session:
    """One run of a command that a story talks to, or listens to, over a long time."""

    def __init__(self, rig: Rig, *args: object) -> None:
        self.process = rig.spawn(str(args[0]), *args)
        self.lines: list[Json] = []
        self.reader = rig.background(self.listen)

    def listen(self) -> None:
        for _, _, line in lines(self.process):
            self.lines.append(line)

    def ask(self, request: Json) -> Json:
        """The answer of `apply`. If it exits instead, that is an error too."""
        known = len(self.lines)
        with suppress(BrokenPipeError):
            tell(self.process, json.dumps(request) + "\n")
        wait_until("an answer", lambda: self.lines[known:] or not self.reader.is_alive())
        return self.lines[known] if self.lines[known:] else {"error": "exited"}


def observe(rig: Rig, node: Node) -> None:
    """Starts every kind of observer on a node's directory."""
    rig.background(lambda: follow(rig, node))
    rig.background(lambda: watch(rig, node))
    rig.background(lambda: probe(rig, node))


def is_wanted(rig: Rig, node: Node | None) -> bool:
    return not rig.stopping.wait(0.3) and (node is None or node in rig.nodes)


def start_observer(rig: Rig, node: Node, command: str, *args: object) -> Process:
    with node.present:
        process = rig.spawn(f"{node.name}-{command}", command, "--dir", node.dir, *args)
        node.observers.append(process)
    return process


def follow(rig: Rig, node: Node) -> None:
    while is_wanted(rig, node):
        after = monotonic()
        process = start_observer(rig, node, "observe", "--follow")
        source = f"{node.name} {process.pid}"
        for written_after, before, line in lines(process):
            rig.record.sightings.append(Sighting("follow", source, after, before, line))
            # A line is judged after the one before it was written, however long it then waits.
            after = max(after, written_after)


def watch(rig: Rig, node: Node | None) -> None:
    """Follows the feed of a directory, or of the whole partition."""
    start = 0
    while is_wanted(rig, node):
        feed = Feed(start)
        rig.record.feeds.append(feed)
        if node:
            process = start_observer(rig, node, "watch", "--from", start)
        else:
            process = rig.spawn("watch", "watch", *rig.target(), "--from", start)
        for _, received, line in lines(process):
            if "ops" in line:
                feed.lines.append((received, line))
                start = line["seq"]
        if not feed.lines:  # Perhaps `too_old`, so skip ahead.
            start = max([start, *(seen.line["seq"] for seen in rig.record.sightings[-1:])])
        end(process)


def probe(rig: Rig, node: Node) -> None:
    tables: set[str] = set()
    for turn in count():
        if rig.stopping.wait(1.0) or node not in rig.nodes:
            return
        with node.present:
            rig.look("observe", "observe", "--dir", node.dir)
            if turn % 8 == 1:
                rig.look("dump", "dump", "--dir", node.dir, "--allow-stale")
            if turn % 8 == 3 and node is rig.nodes[0]:
                place = rig.home / "backups"
                rig.look("backup", "backup", "--dir", node.dir, "--to", place, "--allow-stale")
            if turn % 8 == 5:
                verify(rig, node)
            with suppress(FileNotFoundError):
                before, tables = tables, {path.name for path in node.dir.glob("tables/*.table")}
                rig.tally.checked["Faults: tables written"] += len(tables - before)
                rig.tally.checked["Faults: tables removed"] += len(before - tables)
        if turn % 2 == 0 and node.process:
            resume(rig, *rig.target(), "--timeout", "5s")
        if turn % 8 == 7 and node is rig.nodes[0] and node.process:
            rig.look("served dump", "dump", *rig.target(), "--timeout", "2s")


def resume(rig: Rig, *source: object) -> None:
    """Feeds from a dump's cursor must miss nothing, and stop where they were told to."""
    if not (dump := rig.look("served dump", "dump", *source, "--cursor")):
        return
    start, cursor = dump[0]["seq"], dump[0]["cursor"]
    saved = max([start, *(it.result.get("seq", 0) for it in rig.record.calls[-500:])])
    for stop in ["--no-follow"], ["--until", until := (start + saved) // 2]:
        complaint, output = rig.attempt("watch", *source, "--from", cursor, *stop)
        commits = [(monotonic(), line) for line in output if "ops" in line]
        rig.record.feeds.append(Feed(start, commits))
        if not complaint:
            last = start + len(commits)
            is_right = last == until if "--until" in stop else last >= saved
            rig.tally.check("Feed: stops where it was told to", is_right, stop, start, last, saved)


def verify(rig: Rig, node: Node, must: bool = False) -> None:
    """A directory may be empty or on a failing disk, so only some runs `must` succeed."""
    after = monotonic()
    complaint, output = rig.attempt("verify", "--dir", node.dir)
    if must:
        rig.fact("Whole: verify runs to its end", complaint=complaint, output=output)
    damage: list[Json] = [line for line in output if line.get("error") or line.get("damaged")]
    if output and rig.tally.check("Whole: verify finds no damage", not damage, node.name, damage):
        rig.record.sightings.append(Sighting("verify", node.name, after, monotonic(), output[-1]))
