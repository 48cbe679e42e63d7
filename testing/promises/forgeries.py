"""Falsifies a good record, one way at a time. The judge must reject each, for the right reason.

Records differ from run to run, so a forgery picks a place where no order of events can excuse it.
"""

import pickle
from collections.abc import Callable
from dataclasses import replace
from itertools import pairwise
from statistics import mode

from judge import judge
from record import CHAT, IMPOSTOR, PYTHON, SPREAD, TAGS, Call, Record, Sighting, Tally

# The scenario whose record is falsified. Its slow syncs make batches of many commits.
FORGED = "lone-slow"


def saved(record: Record) -> list[Call]:
    """The first attempts that were saved, by `seq`."""
    first = {call.tag: call for call in reversed(record.calls) if call.tag}
    return sorted((c for c in first.values() if c.outcome == "ok"), key=lambda c: c.result["seq"])


def answered(record: Record, request: str) -> list[Call]:
    return [call for call in record.calls if request in call.request and call.outcome == "ok"]


def last_seen(record: Record, kind: str) -> Sighting:
    """The last to begin, which need not be the last to end."""
    return max((seen for seen in record.sightings if seen.kind == kind), key=lambda it: it.after)


def lose_a_commit(record: Record) -> None:
    tag = saved(record)[-1].tag
    record.final = [entry for entry in record.final if entry[2] != tag]


def apply_twice(record: Record) -> None:
    record.final_seq += 1
    record.final.append((0, f"{TAGS}{record.final_seq:020}", saved(record)[0].tag))


def tear_a_commit(record: Record) -> None:
    record.final.remove(next(entry for entry in record.final if entry[1].startswith("k/")))


def refuse_a_saved_commit(record: Record) -> None:
    saved(record)[0].result = {"error": "refused", "message": ""}


def change_a_retry(record: Record) -> None:
    call = saved(record)[-1]
    result = {**call.result, "root": "0" * 64}
    record.calls.append(replace(call, stream="forged", sent=call.received, result=result))


def overtake(record: Record) -> None:
    saved(record)[0].sent = saved(record)[-1].received + 0.001


def ignore_a_condition(record: Record) -> None:
    saved(record)[0].request["if"] = [{"shard": 0, "key": "never", "version": 1}]


def invent_a_conflict(record: Record) -> None:
    next(call for call in record.calls if call.outcome == "conflict").request["if"] = []


def read_the_past(record: Record) -> None:
    """Gives an outdated answer again, after the last commit."""
    final = {(shard, key): value for shard, key, value in record.final}

    def is_outdated(call: Call) -> bool:
        get = call.request["get"]
        return bool(call.result["value"] != final.get((get["shard"], get["key"])))

    old, now = next(filter(is_outdated, answered(record, "get"))), record.calls[-1].received
    record.calls.append(replace(old, stream="forged", sent=now, received=now + 1))


def skip_a_key(record: Record) -> None:
    """Tags are never deleted, so no state has a later one without an earlier."""
    pages = [call.result["entries"] for call in answered(record, "scan")]
    page = [it for it in pages if len(it) > 1 and it[0]["key"].startswith(TAGS)][-1]
    page.remove(min(page, key=lambda entry: entry["key"]))


def mix_two_roots(record: Record) -> None:
    """Claims that what was read at a late root was read at the first."""
    answered(record, "reads")[-1].result["seq"] = 0


def change_a_root(record: Record) -> None:
    seq = saved(record)[0].result["root_seq"]
    for line in [call.result for call in record.calls] + [seen.line for seen in record.sightings]:
        if line.get("root_seq", line.get("seq")) == seq:
            line["root"] = "0" * 64


def observe_inside_a_batch(record: Record) -> None:
    inside = next(c.result for c in saved(record) if c.result["seq"] < c.result["root_seq"])
    last_seen(record, "observe").line.update(seq=inside["seq"], stale=True)


def observe_before_the_sync(record: Record) -> None:
    call, seen = saved(record)[-1], last_seen(record, "observe")
    seen.before, seen.line["seq"] = call.sent + record.fsync_delay / 2, call.result["root_seq"]


def observe_backward(record: Record) -> None:
    seen = [it for it in record.sightings if it.kind == "follow" and it.line["seq"]][-1]
    record.sightings.append(replace(seen, line={**seen.line, "seq": 0, "stale": True}))


def lag_in_silence(record: Record) -> None:
    seen = last_seen(record, "observe")
    due = max(c.result["root_seq"] for c in saved(record) if c.received < seen.after - 1.001)
    seen.line.update(seq=due - 1, stale=False)


def restart_behind(record: Record) -> None:
    last_seen(record, "lone start").line["seq"] = 0


def change_a_dump(record: Record) -> None:
    last_seen(record, "dump").contents = "forged"


def change_a_restore(record: Record) -> None:
    last_seen(record, "restore").contents = "forged"


def skip_in_the_feed(record: Record) -> None:
    max(record.feeds, key=lambda feed: len(feed.lines)).lines.pop(1)


def read_the_past_on_a_follower(record: Record) -> None:
    read_the_past(record)
    record.calls[-1].stream = f"{SPREAD}/forged"


def fail_a_conflict_in_a_handover(record: Record) -> None:
    """Takes out what the kills cost, so that the one refusal is the only failure."""
    record.planned = True
    record.calls = [call for call in record.calls if call.outcome in ("ok", "conflict")]
    conflict = next(call for call in record.calls if call.outcome == "conflict")
    conflict.result = {"error": "refused", "message": "superseded"}


def apply_a_conflict(record: Record) -> None:
    saved(record)[0].result = {"error": "conflict", "message": ""}


def reject_a_valid_commit(record: Record) -> None:
    saved(record)[0].result = {"error": "invalid", "message": ""}


def invent_a_commit(record: Record) -> None:
    record.final_seq += 1
    record.final.append((0, f"{TAGS}{record.final_seq:020}", "nobody#1"))


def skip_a_seq(record: Record) -> None:
    record.final_seq += 1


def split_a_batch(record: Record) -> None:
    """Takes a commit whose successor in its batch has a receipt too, and changes its retries'."""
    pairs = pairwise(call.result for call in saved(record))
    inside = next(dict(a) for a, b in pairs if a["seq"] + 1 == b["seq"] <= a["root_seq"])
    for call in record.calls:
        if call.tag and call.result == inside:
            call.result["root_seq"] += 1


def answer_before_the_sync(record: Record) -> None:
    call = saved(record)[-1]
    call.received = call.sent + record.fsync_delay / 2


def swap_two_lines(record: Record) -> None:
    calls = saved(record)
    busiest = mode(call.stream for call in calls)
    first, *_, last = (call for call in calls if call.stream == busiest)
    a, b = record.calls.index(first), record.calls.index(last)
    record.calls[a], record.calls[b] = last, first


def answer_an_empty_commit_from_the_past(record: Record) -> None:
    empty = [call for call in record.calls if call.request == {"ops": []} and call.outcome == "ok"]
    empty[-1].result = empty[0].result


def give_a_seq_two_roots(record: Record) -> None:
    last_seen(record, "served dump").line["root"] = "0" * 64


def behind(kind: str) -> Callable[[Record], None]:
    """Shows the root before the last, when the last was long returned."""

    def forge(record: Record) -> None:
        seen = last_seen(record, "served dump")
        line = {**seen.line, "seq": record.final_seq - 1}
        record.sightings.append(replace(seen, kind=kind, line=line, contents=None))

    forge.__name__ = f"be behind at `{kind}`"
    return forge


def change_a_copy(record: Record) -> None:
    record.sightings.append(replace(last_seen(record, "dump"), kind="copy", contents="forged"))


def give_an_impostor_the_receipt(record: Record) -> None:
    real = saved(record)[-1]
    record.calls.append(replace(real, stream="forged", tag=IMPOSTOR + real.tag))


def append_over_a_key(record: Record) -> None:
    shard, key, _ = copied = next(e for e in record.final if e[1].startswith(CHAT))
    record.final[record.final.index(copied)] = shard, key, "appended"


def swap_the_receipts_of_a_group(record: Record) -> None:
    a, b, *_ = saved(record)
    a.stream, b.stream, a.result, b.result = f"{PYTHON}/a", f"{PYTHON}/b", b.result, a.result


CAUGHT_BY: dict[Callable[[Record], None], str] = {
    lose_a_commit: "Saved: receipts hold",
    apply_twice: "Once: applied once",
    tear_a_commit: "Whole: final contents",
    refuse_a_saved_commit: "Refused: never appears",
    change_a_retry: "Once: a retry gets its receipt",
    overtake: "Commits: real-time order",
    ignore_a_condition: "Commits: conditions held",
    invent_a_conflict: "Commits: a conflict had a cause",
    read_the_past: "Reads: linearizable `get`",
    skip_a_key: "Reads: linearizable `scan`",
    mix_two_roots: "Reads: linearizable `reads`",
    change_a_root: "Roots: recomputed",
    observe_inside_a_batch: "Observed: only returned roots",
    observe_before_the_sync: "Observed: only returned roots",
    observe_backward: "Observed: never backward",
    lag_in_silence: "Observed: fresh within 1 s",
    restart_behind: "Saved: a restart is not behind",
    change_a_dump: "Whole: dumps match their root",
    change_a_restore: "Backup: restores match their root",
    skip_in_the_feed: "Feed: each commit, in order",
    read_the_past_on_a_follower: "Reads: linearizable on followers",
    fail_a_conflict_in_a_handover: "Replicated: planned restarts fail nothing",
    apply_a_conflict: "Commits: a conflict never appears",
    reject_a_valid_commit: "Commits: valid requests are taken",
    invent_a_commit: "Whole: every commit was sent",
    skip_a_seq: "Whole: seqs have no gap",
    split_a_batch: "Saved: a batch has one root",
    answer_before_the_sync: "Saved: not before its sync",
    swap_two_lines: "Commits: apply in line order",
    answer_an_empty_commit_from_the_past: "Reads: empty commits are current",
    give_a_seq_two_roots: "Roots: one for each seq",
    behind("durable"): "Saved: a crashed directory is not behind",
    behind("replica start"): "Replicated: caught up before serving",
    behind("served dump"): "Reads: dumps are current",
    behind("copy"): "Replicated: every copy ends current",
    change_a_copy: "Replicated: every copy ends the same",
    give_an_impostor_the_receipt: "Once: another commit under an identity is invalid",
    append_over_a_key: "Commits: an append replaces no key",
    swap_the_receipts_of_a_group: "Saved: Python's receipts hold",
}
FORGERIES = {forge.__name__.replace("_", " "): forge for forge in CAUGHT_BY}


def check_forgeries(record: Record) -> Tally:
    tally, original = Tally(), pickle.dumps(record)
    for name, forge in FORGERIES.items():
        forged = pickle.loads(original)
        forge(forged)
        objections = {check for check, _ in judge(forged).violations}
        tally.check(f"Forgeries: {name}", CAUGHT_BY[forge] in objections, objections)
    return tally
