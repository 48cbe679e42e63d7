"""Checks recorded histories against the promises. Each function gives what was broken."""

import bisect
from collections import defaultdict
from collections.abc import Iterator
from itertools import accumulate, pairwise
from typing import NamedTuple

from .records import Record

PROMISES = ("saved", "whole", "observed", "dirty only", "refused", "replicated", "once")


class Broken(NamedTuple):
    """A promise, and how it was broken."""

    promise: str
    how: str


def ledgers(history: list[Record]) -> Iterator[Broken]:
    """Check one witness's history, over all its runs. It has one request out at a time."""
    highest = 0
    sent: dict[str, set[int]] = defaultdict(set)
    outcomes: dict[str, dict[int, Record]] = defaultdict(dict)
    finished = set()
    for asked, answer in pairwise([*history, {}]):
        if "sent" not in asked:
            continue
        name, request, result = (
            asked["ledger"],
            asked["sent"],
            answer.get("got", {"error": "unknown"}),
        )
        n = request.get("id", {}).get("n")
        is_new = n not in sent[name]
        if n is not None:
            sent[name].add(n)
            yield from _commit(n, result, outcomes[name])
        if "error" in result:
            continue
        if (n is None or is_new) and result["seq"] < highest + (n is not None):
            yield Broken("replicated", f"{name} got seq {result['seq']} after seq {highest}")
        highest = max(highest, result.get("root_seq", result["seq"]))
        if "reads" in request:
            limit = request["reads"][0]["scan"]["limit"]
            for promise, how in _read(result, limit, sent[name], outcomes[name]):
                yield Broken(promise, f"{name} at seq {result['seq']}: {how}")
            if asked["final"]:
                finished.add(name)
    for name in sent.keys() - finished:
        yield Broken("saved", f"{name} could not be read at the end")


def _commit(n: int, result: Record, outcomes: dict[int, Record]) -> Iterator[Broken]:
    if result.get("error") == "unknown":
        return
    first = outcomes.setdefault(n, result)
    if first != result and not ("error" in first and "error" in result):
        yield Broken("once", f"commit {n} got {first}, and its retry {result}")
    if n % 7 == 0 and "error" not in result:
        yield Broken("refused", f"commit {n} was saved though its condition failed")


def _read(
    result: Record, limit: int, sent: set[int], outcomes: dict[int, Record]
) -> Iterator[Broken]:
    first, second, counter = result["results"]
    tokens, twins = (
        [(int(e["value"]), e["version"]) for e in scan["entries"]] for scan in (first, second)
    )
    count, found = int(counter["value"] or 0), dict(tokens)
    if (
        tokens != twins
        or min(count, limit) != len(tokens)
        or (tokens and counter["version"] != tokens[0][1])
    ):
        yield Broken("whole", f"the shards disagree: {tokens[:3]}, {twins[:3]}, {counter}")
    if len(found) != len(tokens):
        yield Broken("once", "a commit is there twice")
    for n in found:
        if n not in sent or "error" in outcomes.get(n, {}):
            yield Broken("refused", f"commit {n} is there, and was never saved")
    oldest = tokens[-1][1] if len(tokens) == limit else 0
    for n, outcome in outcomes.items():
        if outcome.get("seq", -1) >= oldest and found.get(n) != outcome["seq"]:
            yield Broken("saved", f"commit {n} was saved as {outcome['seq']}, and is not there")


def observer(lines: list[Record], history: list[Record]) -> Iterator[Broken]:
    """Check one observer's lines against what a witness on the same clock was told."""
    for before, after in pairwise(lines):
        if after["seq"] < before["seq"] or (after["seq"] == before["seq"]) != (
            after["root"] == before["root"]
        ):
            yield Broken("observed", f"{before} was followed by {after}")
    told = [
        (record["at"], record["got"]["root_seq"])
        for record in history
        if "root_seq" in record.get("got", {})
    ]
    times, highest = [at for at, _ in told], [0, *accumulate((seq for _, seq in told), max)]
    for line in lines:
        due = highest[bisect.bisect(times, line["at"] - 1)]
        if not line["stale"] and line["seq"] < due:
            yield Broken("observed", f"{line} is not stale, and seq {due} is over a second old")


def fresh_at_end(lines: list[Record], since: float) -> Iterator[Broken]:
    """Check that a resting node's observer spoke from `since` on, and did not stay stale."""
    if all(line["stale"] for line in lines if line["at"] >= since):
        yield Broken("observed", f"an observer is stale or silent from second {since} on")


def roots(
    returned: list[Record], shown: list[Record], blind: list[tuple[float, float]]
) -> Iterator[Broken]:
    """Check a partition's sampled roots: one for each seq, and none shown that was not returned.

    A reply may be lost with its node or its client, so in the `blind` times a root may have been
    returned and not recorded.
    """
    known: dict[int, str] = {}
    for record in returned + shown:
        if known.setdefault(record["seq"], record["root"]) != record["root"]:
            yield Broken("replicated", f"seq {record['seq']} has two roots")
    seqs = {record["seq"] for record in returned} | {0}
    for record in shown:
        if record["seq"] not in seqs and not any(
            start <= record["at"] <= end for start, end in blind
        ):
            yield Broken("observed", f"{record} was shown and never returned")


def healed(status: Record, partition: int, addrs: set[str]) -> Iterator[Broken]:
    """Check the last `cluster status`: the partition has the right nodes, well and at one root."""
    found = [it["nodes"] for it in status.get("partitions", []) if it["partition"] == partition]
    nodes = found[0] if found else []
    if {node["addr"] for node in nodes} != addrs:
        yield Broken("replicated", f"it ends with {nodes}, and not with {sorted(addrs)}")
    elif len({(node["seq"], node["root"]) for node in nodes}) > 1:
        yield Broken("replicated", f"its copies differ at the end: {nodes}")
    for problem in status.get("problems", []):
        if problem["partition"] == partition and problem["severity"] != "warning":
            yield Broken("replicated", f"it did not heal: {problem['message']}")
