"""Checks what a storm's callers heard against what its groups hold at the end."""

from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field, replace
from itertools import accumulate, pairwise
from math import inf
from typing import Any

# A message's key, its text and its version.
Message = tuple[str, str, int]


@dataclass(frozen=True)
class Call:
    """One request. A post has a `text` that no other has. With no answer, its `status` is 0."""

    group: str
    text: str | None
    is_keyed: bool
    # Its condition is that the group's door is open, which is to say absent.
    has_if: bool
    began: float
    ended: float
    status: int
    result: dict[str, Any]


@dataclass
class Record:
    calls: list[Call] = field(default_factory=list)
    # By group: what its feed gave, and what it has at the end.
    fed: dict[str, list[Message]] = field(default_factory=dict)
    stored: dict[str, list[Message]] = field(default_factory=dict)
    counts: dict[str, int] = field(default_factory=dict)
    # The commits that shut a door with their text, or open it.
    turns: list[Call] = field(default_factory=list)
    # By group: the text that its feed gave the door at each seq, or none if it was opened.
    doors: dict[str, dict[int, str | None]] = field(default_factory=dict)
    # Each moved group, and whether the command succeeded and left it at its target.
    moves: list[tuple[str, bool]] = field(default_factory=list)


Check = tuple[str, bool, object]


class Door:
    """When one group's door was shut, by its feed."""

    def __init__(self, record: Record, group: str) -> None:
        texts = record.doors[group]
        sent = {it.text: it.began for it in record.turns if it.group == group and it.text}
        # Each span of seqs in which it was shut, and when the commit that shut it was sent.
        self.spans = [
            (start, end, sent.get(text, inf))
            for start, end in pairwise([*sorted(texts), inf])
            if (text := texts[int(start)])
        ]
        writes = [it for it in record.calls if it.text]
        writes += [it for it in record.turns if it.result.get("seq") in texts]
        saved = (it for it in writes if it.group == group and it.status == 200)
        answers = sorted((it.ended, it.result["seq"]) for it in saved)
        self.times = [time for time, _ in answers]
        self.floors = [0, *accumulate((seq for _, seq in answers), max)]

    def is_shut_at(self, seq: int) -> bool:
        return any(start < seq < end for start, end, _ in self.spans)

    def may_be_shut(self, began: float, ended: float) -> bool:
        """Whether it was shut at a seq that the group may have had between those times."""
        floor = self.floors[bisect_left(self.times, began)]
        return any(end > floor and sent < ended for _, end, sent in self.spans)


def conditions(record: Record, posts: dict[str | None, list[Call]]) -> Iterator[Check]:
    doors = {group: Door(record, group) for group in record.doors}
    for turn in record.turns:
        yield "A door's commit meets no conflict", turn.status in {0, 200, 429, 503, 504}, turn
        if turn.text and turn.status == 200:
            fed = record.doors[turn.group].get(turn.result["seq"])
            yield "A feed gives each commit that shut the door", fed == turn.text, turn
    for group, messages in record.stored.items():
        for _, text, seq in messages:
            if text in posts and posts[text][0].has_if:
                yield "A saved commit's condition held", not doors[group].is_shut_at(seq), text
    for calls in posts.values():
        for call in (it for it in calls if it.status == 409):
            # A retry may be told the verdict of the first try.
            has_cause = call.has_if and doors[call.group].may_be_shut(calls[0].began, call.ended)
            yield "A conflict has a cause", has_cause, calls
    verdicts = {it.status for it in record.calls if it.has_if}
    yield "Conditions have both held and failed", verdicts >= {200, 409}, verdicts


def checks(record: Record) -> Iterator[Check]:
    """Each check's promise, whether it holds, and its evidence."""
    places, began, saved = defaultdict(list), defaultdict(list), defaultdict(list)
    for group, messages in record.stored.items():
        yield "A feed gives each commit once, in order", record.fed[group] == messages, group
        yield "A commit applies whole", record.counts[group] == len(messages), group
        for key, text, version in messages:
            places[text].append((key, version))
    posts = defaultdict(list)
    for call in record.calls:
        posts[call.text].append(call)
    reads = posts.pop(None, [])
    yield "Each message was sent", places.keys() <= posts.keys(), places.keys() - posts.keys()
    yield from conditions(record, posts)
    for group, has_ended in record.moves:
        yield "A move ends", has_ended, group
    # Its caller gives up long before a gateway would.
    for read in reads:
        yield "A read does not fail", read.status in {0, 200}, read

    for text, calls in posts.items():
        found, kind = places.get(text, []), "keyed" if calls[0].is_keyed else "plain"
        yield f"A {kind} commit applies at most once", len(found) <= 1, calls
        for call in calls:
            if call.status == 200:
                told = [(call.result["appended"][0], call.result["seq"])]
                yield f"A {kind} commit's receipt holds", found == told, calls
            elif call.status not in {0, 504}:
                yield f"A {kind} commit that was not saved never applies", not found, calls
                is_due = call.status in ({409} if call.is_keyed else {409, 429, 503})
                yield "Only a plain commit is refused, and none is invalid", is_due, call
        if kind == "keyed":
            yield (
                "A keyed commit gets a verdict",
                any(it.status in {200, 409} for it in calls),
                calls,
            )
        if found:
            began[calls[0].group].append(min(it.began for it in calls))
            saved[calls[0].group] += sorted(it.ended for it in calls if it.status == 200)[:1]

    for times in [*began.values(), *saved.values()]:
        times.sort()
    for read in (it for it in reads if it.status == 200):
        least = bisect_left(saved[read.group], read.began)
        most = bisect_left(began[read.group], read.ended)
        yield "A read is linearizable", least <= int(read.result["value"] or 0) <= most, read


def lies(record: Record) -> Iterator[tuple[str, Record]]:
    """Records that each differ from a true one in one way, which the checks must find."""
    saved = next(it for it in record.calls if it.is_keyed and it.status == 200)
    read = next(it for it in reversed(record.calls) if it.text is None and it.status == 200)
    for name, call in {
        "a saved commit's conflict": replace(saved, status=409),
        "another seq": replace(saved, result={**saved.result, "seq": saved.result["seq"] + 1}),
        "a lost commit": replace(saved, text="never stored"),
        "a stale read": replace(read, result={"value": None}),
        "a failed read": replace(read, status=503, result={}),
    }.items():
        yield name, replace(record, calls=[*record.calls, call])
    yield "a failed move", replace(record, moves=[(saved.group, False)])
    calls = [replace(it, has_if=bool(it.text)) for it in record.calls]
    yield "conditions that were dropped", replace(record, calls=calls)
    doors = {group: Door(record, group) for group in record.doors}
    was_open = (it for it in record.calls if not doors[it.group].may_be_shut(it.began, it.ended))
    conflict = replace(next(was_open), text="never stored", has_if=True, status=409)
    yield "a conflict at an open door", replace(record, calls=[*record.calls, conflict])
    group = saved.group
    twice = {**record.stored, group: record.stored[group] + record.stored[group][-1:]}
    counts = {**record.counts, group: record.counts[group] + 1}
    yield "a message twice", replace(record, stored=twice, fed=twice, counts=counts)
    yield "a gap in a feed", replace(record, fed={**record.fed, group: record.fed[group][1:]})


def report(record: Record) -> bool:
    """Prints how often each promise was checked, and says whether all hold."""
    made, broken = Counter[str](), dict[str, object]()
    for promise, holds, evidence in checks(record):
        made[promise] += 1
        if not holds:
            broken.setdefault(promise, evidence)
    for name, lie in () if broken else lies(record):
        made["A forged record is found out"] += 1
        if all(holds for _, holds, _ in checks(lie)):
            broken["A forged record is found out"] = name
    print("Statuses:", dict(sorted(Counter(it.status for it in record.calls).items())))
    for promise, count in sorted(made.items()):
        print(f"{count:9,}  {promise}", f"FAILED: {broken[promise]}" if promise in broken else "")
    return not broken
