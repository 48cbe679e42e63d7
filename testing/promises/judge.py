"""Holds a record against the promises. No check here depends on how fast anything ran."""

from bisect import bisect_right
from collections import defaultdict
from functools import cache
from itertools import accumulate, pairwise

from model import Model, Roots
from record import CHAT, IMPOSTOR, PYTHON, SPREAD, TAGS, Call, Json, Record, Sighting, Tally, digest

from harness.floor import Floor

OBSERVERS = {"follow", "observe", "dump", "backup", "verify"}


def is_change(call: Call) -> bool:
    """The workload's commits that change nothing are the ones with no tag."""
    return call.is_commit and bool(call.tag)


def born(call: Call) -> object:
    return call.request.get("id", {}).get("born")


class Judge:
    def __init__(self, record: Record) -> None:
        self.record = record
        self.tally = Tally()
        self.check = self.tally.check
        self.model = Model(record.shards)
        self.attempts: dict[str, list[Call]] = defaultdict(list)
        for call in sorted(filter(is_change, record.calls), key=lambda call: call.sent):
            self.attempts[call.tag].append(call)
        self.seq_of: dict[str, int] = {}
        self.order: list[Call] = []
        self.sent_by: list[float] = []
        self.receipts: dict[int, Json] = {}
        self.floor = Floor()
        self.returned = Floor()

    def run(self) -> Tally:
        self.find_order()
        self.check_outcomes()
        if len(self.order) == self.record.final_seq:
            self.replay()
            self.check_roots()
            self.check_real_time()
            self.check_sightings()
            self.check_feeds()
        return self.tally

    def find_order(self) -> None:
        """Takes the order from the final contents. Only plain deletes rest on their receipts."""
        placed = [
            (int(key.removeprefix(TAGS)), tag)
            for _, key, tag in self.record.final
            if key.startswith(TAGS)
        ]
        for tag, calls in self.attempts.items():
            if all(op["op"] == "delete" for op in calls[0].request["ops"]):
                placed += {(call.result["seq"], tag) for call in calls if call.outcome == "ok"}
        for seq, tag in sorted(placed):
            self.check("Once: applied once", tag not in self.seq_of, tag, seq)
            self.seq_of[tag] = seq
            if self.check("Whole: every commit was sent", tag in self.attempts, tag, seq):
                self.order.append(self.attempts[tag][0])
        self.check(
            "Whole: seqs have no gap",
            sorted(seq for seq, _ in placed) == list(range(1, self.record.final_seq + 1)),
            f"{len(placed)} commits found at seq {self.record.final_seq}",
        )
        self.sent_by = list(accumulate((call.sent for call in self.order), max))

    def ceiling(self, time: float) -> int:
        """The highest `seq` that could have been synced by `time`."""
        return bisect_right(self.sent_by, time - self.record.fsync_delay)

    def check_outcomes(self) -> None:
        firsts = sorted((calls[0] for calls in self.attempts.values()), key=lambda it: it.sent)
        last_ran = {born(it): it.sent for it in firsts if it.outcome in ("ok", "conflict")}
        for call in self.record.calls:
            if call.tag.startswith(IMPOSTOR):
                self.check_impostor(call)
                continue
            self.check("Commits: valid requests are taken", call.outcome != "invalid", call)
            if self.record.planned:
                decided = call.outcome in ("ok", "conflict")
                # A caller's own `born` ends with its leader. Then no later commit has run under it.
                if born(call) and call.outcome == "refused" and "`born`" in call.result["message"]:
                    decided = born(call) != "0" and last_ran.get(born(call), 0) < call.received
                self.check("Replicated: planned restarts fail nothing", decided, call.result, call)
        for tag, calls in self.attempts.items():
            seq, first = self.seq_of.get(tag), None
            for call in calls:
                if first:
                    self.check_retry(call, first)
                if call.outcome == "ok":
                    first = first or call.result
                    python = call.stream.startswith(PYTHON)
                    name = "Saved: Python's receipts hold" if python else "Saved: receipts hold"
                    if self.check(name, call.result["seq"] == seq, seq, call):
                        self.receipts[call.result["seq"]] = call.result
                elif call.outcome == "refused":
                    self.check("Refused: never appears", seq is None, seq, call)
                elif call.outcome == "conflict":
                    self.check("Commits: a conflict never appears", seq is None, seq, call)
            if calls[0].outcome == "unknown" and calls[-1].outcome != "unknown":
                self.tally.checked["Once: unknowns settled by a retry"] += 1
        for seq, receipt in self.receipts.items():
            following = self.receipts.get(seq + 1, receipt)
            same_batch = following["root_seq"] == receipt["root_seq"]
            whole = receipt["root_seq"] == seq or (receipt["root_seq"] > seq and same_batch)
            self.check("Saved: a batch has one root", whole, receipt, following)

    def check_impostor(self, call: Call) -> None:
        """It may time out, as any request may."""
        if call.outcome != "unknown" or call.tag in self.seq_of:
            rejected = call.outcome == "invalid" and call.tag not in self.seq_of
            self.check("Once: another commit under an identity is invalid", rejected, call)

    def check_retry(self, retry: Call, receipt: Json) -> None:
        """A retry may time out. The workload's are too recent for the store to have forgotten."""
        if retry.outcome != "unknown" or "forgot" in retry.result.get("message", ""):
            self.check("Once: a retry gets its receipt", retry.result == receipt, receipt, retry)

    def replay(self) -> None:
        for seq, call in enumerate(self.order):
            if "if" in call.request:
                self.check("Commits: conditions held", self.model.allows(call.request, seq), call)
            self.model.apply(call.request)
        expected = list(self.model.contents(len(self.order)))
        wrong = set(expected) ^ set(self.record.final)
        self.check("Whole: final contents", expected == self.record.final, sorted(wrong)[:3])
        chats = sorted(entry for entry in wrong if entry[1].startswith(CHAT))
        self.check("Commits: an append replaces no key", not chats, chats[:3])
        self.tally.checked["Commits: appends that went after a higher key"] += self.model.raised

    def check_roots(self) -> None:
        named: dict[int, list[Json]] = defaultdict(list)
        lines = [call.result for call in self.record.calls]
        for line in lines + [sighting.line for sighting in self.record.sightings]:
            if "root" in line:
                named[line["root_seq" if "root_seq" in line else "seq"]].append(line)
        for seq, lines in named.items():
            agree = len({line["root"] for line in lines}) == 1 and seq <= len(self.order)
            self.check("Roots: one for each seq", agree, lines)
        roots = Roots(self.record.shards)
        for seq, ops in enumerate(self.model.applied):
            roots.advance(seq, ops)
            if seq in named:
                root = roots.root()
                self.check("Roots: recomputed", named[seq][0]["root"] == root, root, named[seq])

    def stream_bounds(self) -> dict[int, tuple[int, int]]:
        """By a call's `id`, the states that lie between the earlier and later lines of its run."""
        streams: dict[str, list[Call]] = defaultdict(list)
        for call in self.record.calls:
            streams[call.stream].append(call)
        bounds = {}
        for calls in streams.values():
            own = [
                call.result["seq"] if self.is_first(call) and call.outcome == "ok" else None
                for call in calls
            ]
            for a, b in pairwise(seq for seq in own if seq):
                self.check("Commits: apply in line order", a < b, calls[0].stream, a, b)
            lows = accumulate((seq or 0 for seq in own), max)
            highs = list(accumulate((seq - 1 if seq else 2**63 for seq in reversed(own)), min))
            for call, low, high in zip(calls, lows, reversed(highs), strict=True):
                bounds[id(call)] = low, high
        return bounds

    def is_first(self, call: Call) -> bool:
        return is_change(call) and self.attempts[call.tag][0] is call

    def check_real_time(self) -> None:
        """Gives each answer the earliest state that explains it, which binds all later requests."""
        bounds = self.stream_bounds()
        events: list[tuple[float, Call | Sighting]] = [
            (call.received, call)
            for call in self.record.calls
            if call.outcome in ("ok", "conflict")
        ]
        events += [(s.before, s) for s in self.record.sightings if s.kind in OBSERVERS]
        for time, event in sorted(events, key=lambda event: event[0]):
            if isinstance(event, Call) and "root_seq" in event.result:
                self.returned.note(time, event.result["root_seq"])
            if isinstance(event, Sighting):
                self.floor.note(time, event.line["seq"])
                self.returned.note(time, event.line["seq"])
            elif event.outcome == "ok" and is_change(event):
                seq = event.result["root_seq"]
                self.check("Saved: not before its sync", seq <= self.ceiling(time), event)
                self.floor.note(time, seq)
            else:
                (low, high), sent = bounds[id(event)], event.sent
                if is_change(event) and not self.is_first(event):
                    # A retry gives the first result, so its conflict may be the first attempt's.
                    low, high, sent = 0, len(self.order), self.attempts[event.tag][0].sent
                elif event.outcome == "ok" and event.request.get("ops"):
                    high = len(self.order)  # Found to be empty, it gets its whole batch's root.
                low, high = max(low, self.floor.at(sent)), min(high, self.ceiling(time))
                self.floor.note(time, self.place(event, range(low, high + 1)))
        for seq, call in enumerate(self.order, 1):
            self.check("Commits: real-time order", seq > self.floor.at(call.sent), seq, call)

    def place(self, call: Call, seqs: range) -> int:
        request, result = call.request, call.result
        if call.outcome == "conflict":
            name = "Commits: a conflict had a cause"
            fits = (seq for seq in seqs if not self.model.allows(request, seq))
        elif call.is_commit:
            name = "Reads: empty commits are current"
            fits = (seq for seq in seqs if seq == result["seq"] == result["root_seq"])
        else:
            name = f"Reads: linearizable `{next(iter(request))}`"
            if call.stream.startswith(SPREAD):
                name = "Reads: linearizable on followers"
            named = (seq for seq in seqs if result.get("seq", seq) == seq)
            fits = (seq for seq in named if self.model.answers(request, result, seq))
        found = next(fits, None)
        self.check(name, found is not None, seqs, result, call)
        return found or 0

    def check_sightings(self) -> None:
        # A commit whose receipt never arrived may have ended a batch whose reply was queued.
        returned = {call.result.get("root_seq") for call in self.record.calls}
        returned |= set(range(len(self.order) + 1)) - self.receipts.keys()
        last: dict[str, int] = {}
        contents = cache(lambda seq: digest(self.model.contents(seq)))
        for seen in self.record.sightings:
            seq = seen.line["seq"]
            if seen.kind in OBSERVERS:
                was_returned = seq in returned and seq <= self.ceiling(seen.before)
                self.check("Observed: only returned roots", was_returned, seen)
                if seen.line["stale"]:
                    self.tally.checked["Observed: answers that said stale"] += 1
                else:
                    due = self.returned.owed_by_an_observer(seen.after)
                    self.check("Observed: fresh within 1 s", seq >= due, due, seen)
            if seen.kind == "follow":
                self.check("Observed: never backward", seq >= last.get(seen.source, 0), seen)
                last[seen.source] = seq
            if name := CURRENT.get(seen.kind):
                self.check(name, seq >= self.floor.at(seen.after), self.floor.at(seen.after), seen)
            if seen.contents:
                name = CONTENTS.get(seen.kind, "Whole: dumps match their root")
                self.check(name, seen.contents == contents(seq), seen)

    def check_feeds(self) -> None:
        for feed in self.record.feeds:
            for seq, (time, line) in enumerate(feed.lines, feed.start + 1):
                right = line["seq"] == seq <= self.ceiling(time)
                right = right and line["ops"] == self.model.applied[seq]
                if not self.check("Feed: each commit, in order", right, seq, line):
                    break


# Kinds of sighting that must cover everything returned before they began.
CURRENT = {
    "lone start": "Saved: a restart is not behind",
    "durable": "Saved: a crashed directory is not behind",
    "replica start": "Replicated: caught up before serving",
    "served dump": "Reads: dumps are current",
    "copy": "Replicated: every copy ends current",
}
CONTENTS = {
    "restore": "Backup: restores match their root",
    "copy": "Replicated: every copy ends the same",
}


def judge(record: Record) -> Tally:
    return Judge(record).run()
