"""Checks what a storm's callers heard against what its groups hold at the end."""

from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field, replace
from typing import Any

# A message's key, its text and its version.
Message = tuple[str, str, int]


@dataclass(frozen=True)
class Call:
    """One request. A post has a `text` that no other has. With no answer, its `status` is 0."""

    group: str
    text: str | None
    is_keyed: bool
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


def checks(record: Record) -> Iterator[tuple[str, bool, object]]:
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
    }.items():
        yield name, replace(record, calls=[*record.calls, call])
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
