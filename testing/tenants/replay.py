"""The judge. It replays what was sent on the model, in the order that the final contents give."""

import json
from bisect import bisect_right
from collections import defaultdict
from dataclasses import dataclass, field
from datetime import datetime
from math import inf

import chat
from record import Call, Json, Tally, digest

from harness.floor import Floor

# How far behind its request each kind of dump may be, in seconds. Others may be of any age.
LAG = {"node": 0, "restored": 0, "fresh": 1, "whole directory": 1, "backup at": 1.1}


@dataclass
class Feed:
    """What a consumer kept: of each of its runs, the lines up to the last cursor."""

    group: str | None = None
    lane: str | None = None
    snapshot: bool = False
    lines: list[str] = field(default_factory=list)
    cursor: str | None = None
    caught_up: float = inf  # When the last run began that was left to catch up.


@dataclass
class History:
    """All that the judge reads. A stream's name begins with its client's language."""

    wall_offset: float
    calls: list[Call] = field(default_factory=list)
    feeds: list[Feed] = field(default_factory=list)
    orders: dict[str, list[tuple[int, str]]] = field(default_factory=dict)


@dataclass
class Step:
    """A commit or a letter that was applied."""

    seq: int
    request: Json
    sent: float
    shown: list[Json] = field(default_factory=list)


def floor_of(known):
    floor = Floor()
    for time, seq in sorted(known):
        floor.note(time, seq)
    return floor


class Group:
    def __init__(self, name, calls, letters, order, tally):
        self.name, self.calls, self.check = name, calls, tally.check
        self.attempts = defaultdict(list)
        for call in calls:
            if call.is_commit:
                self.attempts[call.tag].append(call)
        self.receipts = [it for it in calls if it.is_commit and it.outcome == "ok"]
        # An erasure takes the tags too, so receipts give the order up to the last.
        erased = max((it.result["seq"] for it in self.receipts if it.stream == "erase"), default=0)
        early = {(it.result["seq"], it.tag) for it in self.receipts if it.result["seq"] <= erased}
        self.seqs, self.steps = {}, []
        for seq, tag in sorted(early) + order:
            source = self.attempts[tag][0] if tag in self.attempts else letters.get(tag)
            if self.check(
                "Groups: each was sent, and applied once",
                source and tag not in self.seqs,
                name,
                tag,
            ):
                self.seqs[tag] = seq
                self.steps.append(Step(seq, source.request, source.sent))
        self.reads = [it for it in calls if not it.is_commit and it.outcome == "ok"]
        self.floor = floor_of((it.received, newest(it)) for it in self.receipts + self.reads)

    def judge_outcomes(self):
        for tag, attempts in self.attempts.items():
            seq, first = self.seqs.get(tag), None
            for call in attempts:
                if first:
                    same = all(
                        call.result.get(it) == first[it] for it in ("seq", "root", "root_seq")
                    )
                    self.check("Groups: a retry gets its receipt", same, first, call)
                if call.outcome == "ok":
                    first = call.result
                    self.check(
                        f"Groups: receipts hold, {language(call)}", first["seq"] == seq, call
                    )
                    if "born" in call.request.get("id", ()):
                        self.check(f"Groups: saved with born, {language(call)}", seq, call)
                    appends = [it for it in call.request["ops"] if it["op"] == "append"]
                    keys = [f"{it['prefix']}{first['seq']:020}" for it in appends]
                    self.check("Groups: appended keys", first.get("appended", []) == keys, call)
                elif call.outcome == "unknown":
                    # A full disk cannot record the refusal of an identity that has no `born`.
                    is_bare = "born" not in call.request.get("id", ["born"])
                    is_full = "applied nothing (disk_full)" in call.result.get("message", "")
                    # A client that sheds a retry cannot say what became of its earlier attempts.
                    is_shed = "the client's queue is full" in call.result.get("message", "")
                    is_due = "hasty" in call.stream or (is_bare and is_full)
                    is_due |= is_shed and "id" in call.request
                    self.check("Groups: unknown only by a timeout", is_due, call)
                else:
                    is_fair = call.outcome in ("refused", "conflict") or "limited" in call.stream
                    self.check("Groups: a failed commit never appears", is_fair and not seq, call)
        for step in self.steps:
            self.check("Groups: real-time order", step.seq > self.floor.at(step.sent), step)

    def judge_order(self):
        """`apply` keeps its lines' order. Other clients keep that of calls which have ended."""
        streams = defaultdict(list)
        for tag, (call, *retries) in self.attempts.items():
            if tag in self.seqs and (call.outcome == "ok" or not retries):
                streams[call.stream].append((call, self.seqs[tag]))
        for stream, own in streams.items():
            is_ordered = stream.startswith("rust")
            earlier = floor_of((it.sent if is_ordered else it.received, seq) for it, seq in own)
            for call, seq in own:
                self.check("Groups: one client's order", seq > earlier.at(call.sent), call)

    def judge_expiry(self):
        brief = {
            it["key"]: step
            for step in self.steps
            for it in step.request["ops"]
            if it["lane"] == chat.BRIEF
        }
        for call in filter(is_brief, self.reads):
            floor = self.floor.at(call.sent)
            seen = {key: version for key, _, version in chat.found(call.result)[0]}
            is_saved = all(key in brief and brief[key].seq == seq for key, seq in seen.items())
            self.check("Retention: shows only saved keys", is_saved, call)
            for key, step in brief.items() if self.name not in chat.ERASED else ():
                if step.seq <= floor and step.sent + chat.lifetime(self.name, key) > call.received:
                    self.check("Retention: never early, by reads", key in seen, step, call)
            if "final" in call.stream:
                is_done = all(chat.lifetime(self.name, key) == inf for key in seen)
                self.check("Retention: due keys go", is_done, call)
        sent = {step.seq: step.sent for step in self.steps}
        for call in self.reads:
            for seq, age in call.result.get("ages", ()):
                is_fair = age <= call.received - sent.get(seq, inf)
                self.check("Retention: an age never gains", is_fair, self.name, seq, age)

    def questions(self):
        """Each has a check's name, a call, its lowest `seq`, and what some state must satisfy."""
        for call in self.calls:
            request, floor = call.request, self.floor.at(call.sent)
            if call.outcome == "conflict":
                floor = self.floor.at(self.attempts[call.tag][0].sent)
                yield "Groups: a conflict had a cause", call, floor, is_conflict
            elif call.is_commit or call.outcome != "ok" or is_brief(call):
                continue
            elif kind := request.get("dump"):
                floor = self.floor.at(call.sent - LAG[kind]) if kind in LAG else 0
                yield f"Dumps: {kind}", call, floor, is_dump
            else:
                yield f"Groups: linearizable reads, {language(call)}", call, floor, is_answer

    def replay(self, snapshots):
        """Each snapshot is a `seq`, and the entries that a feed gave for it."""
        snapshots.sort(reverse=True)
        waiting = sorted(self.questions(), key=lambda it: -it[2])
        state, seq, asked = chat.State(), 0, []
        for step in [*self.steps, Step(inf, {"ops": []}, inf)]:
            while waiting and waiting[-1][2] <= seq:
                asked.append(waiting.pop())
            asked, open_now = [], asked
            for question in open_now:
                name, call, floor, test = question
                if (holds := test(state, call)) or step.sent > call.received:
                    self.check(name, holds, f"seq {floor} to {seq}", call)
                else:
                    asked.append(question)
            while snapshots and snapshots[-1][0] < step.seq:
                is_whole = snapshots.pop()[1] == state.lasting()
                self.check("Feed: a snapshot is at one root", is_whole, self.name, seq)
            if "if" in step.request:
                self.check("Groups: conditions held", state.allows(step.request), step)
            step.shown, seq = state.apply(step.request["ops"], step.seq), step.seq
        for name, call, floor, _ in waiting:
            self.check(name, False, f"seq {floor} was seen, and is gone", call)


def language(call):
    return call.stream.split("-")[0]


def is_brief(call):
    return call.request.get("scan", {}).get("lane") == chat.BRIEF


def is_conflict(state, call):
    return not state.allows(call.request)


def is_answer(state, call):
    return state.answer(call.request) == chat.found(call.result)


def is_dump(state, call):
    if len(state.lanes[chat.ORDER]) != call.result["commits"]:
        return False
    return digest(it[:3] for it in state.lasting()) == call.result["digest"]


def newest(call):
    """The highest `seq` of its group that an answer shows to be saved."""
    if call.is_commit:
        return call.result["seq"]
    if kind := call.request.get("dump"):
        return call.result["last"] if kind in ("node", "fresh", "stale") else 0
    return max((it[2] for part in chat.found(call.result) for it in part), default=0)


def sort_out(feed, check):
    """Each group's snapshot, commits and expiries, as a consumer would be left with them."""
    entries, commits, expiries = (defaultdict(list) for _ in range(3))
    for line in map(json.loads, feed.lines):
        if "reset" in line:
            check("Feed: resets only a snapshot", feed.snapshot, line)
            for name in chat.covered(line["reset"]):
                entries[name], commits[name] = [], []
        elif "key" in line:
            check("Feed: keys come before commits", not commits[line["group"]], line)
            if line["lane"] != chat.BRIEF:
                entries[line["group"]].append(
                    tuple(map(line.get, ("lane", "key", "value", "version")))
                )
        elif line["ops"][0]["op"] == "expire":
            for name in [line["group"]] if "group" in line else chat.covered(line["positions"]):
                expiries[name].append(line)
        else:
            commits[line["group"]].append((line["seq"], line["ops"]))
    return entries, commits, expiries


def start_of(feed, group, entries, given):
    """The `seq` of the group's last commit that a feed's snapshot has."""
    if not feed.snapshot or entries:
        return max((it[3] for it in entries), default=0)
    # An empty one is from the very start, or from just after an erasure.
    end = given[0][0] - 1 if given else inf
    erasures = (it.result["seq"] for it in group.receipts if it.stream == "erase")
    return max((seq for seq in erasures if seq <= end), default=0)


def judge_feed(feed, group, start, given, check):
    due = (
        (step.seq, ops)
        for step in group.steps
        if step.seq > start and feed.group in (None, group.name)
        if (ops := [it for it in step.shown if feed.lane in (None, it["lane"])])
    )
    for got in given:
        wanted = next(due, None)
        check(
            "Feed: each commit once, as applied, in order", got == wanted, group.name, got, wanted
        )
    lacking, _ = next(due, (inf, None))
    check(
        "Feed: has all that was saved",
        lacking > group.floor.at(feed.caught_up),
        group.name,
        lacking,
    )


def judge_expiries(group, lines, wall_offset, check):
    for line in lines:
        at = datetime.fromisoformat(line["time"]).timestamp() - wall_offset
        for it in line["ops"]:
            # The TypeScript client's times are cut to milliseconds.
            latest = at + 0.001 - chat.lifetime(group.name, it["keys"])
            young = bisect_right(group.steps, it["before_seq"] - 1, key=lambda step: step.seq)
            is_due = latest > -inf and (not young or group.steps[young - 1].sent <= latest)
            check("Retention: never early, by feeds", is_due, group.name, line)


def judge_letters(groups, check):
    for sender in groups.values():
        last = defaultdict(int)
        for tag in sorted(sender.attempts, key=lambda tag: sender.seqs.get(tag, 0)):
            for letter in sender.attempts[tag][0].request.get("send", ()):
                if (to := letter["group"]) not in groups:
                    continue
                seq = groups[to].seqs.get(f"{tag}>{to}", 0)
                if tag in sender.seqs:
                    check("Letters: each arrives, in order", seq > last[to], tag, to, seq)
                    last[to] = seq
                else:
                    check("Letters: none from an unsaved commit", not seq, tag, to)


def judge_grants(calls, check):
    for call in calls:
        if "limited" in call.stream:
            names = {it["group"] for it in [call.request, *call.request.get("send", ())]}
            granted = {chat.WRITABLE} if call.is_commit else {chat.WRITABLE, chat.READABLE}
            is_denied = "certificate may not" in call.result.get("message", "")
            if names <= granted:
                check("Certificates: a grant is served", not is_denied, call)
            else:
                check("Certificates: all else is denied", is_denied, call)


def judge(history):
    """Judges the groups that have an order."""
    tally, calls, letters = Tally(), defaultdict(list), {}
    for call in sorted(history.calls, key=lambda it: it.sent):
        calls[call.request["group"]].append(call)
        for letter in call.request.get("send", ()):
            tag = f"{call.tag}>{letter['group']}"
            letters.setdefault(tag, Call(call.stream, tag, letter, call.sent))
    groups = {
        it: Group(it, calls[it], letters, order, tally) for it, order in history.orders.items()
    }
    feeds = [(feed, *sort_out(feed, tally.check)) for feed in history.feeds]
    for name, group in groups.items():
        group.judge_outcomes()
        group.judge_order()
        group.judge_expiry()
        starts = [start_of(feed, group, keys[name], given[name]) for feed, keys, given, _ in feeds]
        pairs = list(zip(starts, feeds, strict=True))
        group.replay([(start, sorted(keys[name])) for start, (_, keys, _, _) in pairs if start])
        for start, (feed, _, given, expiries) in pairs:
            judge_feed(feed, group, start, given[name], tally.check)
            judge_expiries(group, expiries[name], history.wall_offset, tally.check)
    judge_letters(groups, tally.check)
    judge_grants(history.calls, tally.check)
    return tally
