"""Replays each group's whole feed in a model, and holds all other answers to that."""

import hashlib
import json
import re
from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict
from itertools import accumulate, pairwise

from callers import LANES, plain_op

import auditor
import shardroot


def matches(pattern, key):
    parts = pattern.split(b"*")
    return re.match(b"[^/]*".join(map(re.escape, parts)), key, re.DOTALL)


def apply(state, op, seq):
    kind, lane, key, *rest = op
    if kind == "put":
        state[lane, key] = rest[0], seq
    elif kind == "delete":
        state.pop((lane, key), None)
    else:
        for (own, it), (_, version) in list(state.items()):
            if lane not in (None, own) or (rest[-1] is not None and version >= rest[-1]):
                continue
            if kind == "expire":
                goes = version < seq and matches(key, it)
            else:
                goes = key <= it and (rest[0] is None or it < rest[0])
            if goes:
                del state[own, it]


def resolve(state, commit, seq):
    """What the feed should show of a commit or letter, or None for a conflict."""
    for it in getattr(commit, "conditions", ()):
        found = state.get((LANES[it.shard], it.key), [None])[0]
        if found != it.value if it.HasField("value") else (found is None) != it.absent:
            return None
    state, ops = dict(state), []
    for op in (plain_op(it, LANES) for it in commit.ops):
        kind, lane, key, *rest = op
        found = state.get((lane, key), [None])[0]
        if kind == "add":
            if found is not None and not re.fullmatch(rb"-?\d+", found):
                return None
            op = "put", lane, key, b"%d" % (int(found or 0) + rest[0])
        elif kind == "append":
            op, found = ("put", lane, key + b"%020d" % seq, rest[0]), None
        is_same = found == op[3] if op[0] == "put" else kind == "delete" and found is None
        if not (is_same and getattr(commit, "skip_unchanged", False)):
            apply(state, op, seq)
            ops.append(op)
    return ops


def reaches(op, prefix):
    kind, _, key, *rest = op
    if kind == "expire":
        stem = key.split(b"*")[0]
        return stem.startswith(prefix) or prefix.startswith(stem)
    if kind == "delete_range" and key < prefix:
        return rest[0] is None or prefix < rest[0]
    return key.startswith(prefix)


def sift(changes, lanes, prefixes=()):
    for seq, *_, ops in changes:
        ops = [it for it in ops if not lanes or it[1] is None or it[1] in lanes]
        if ops := [it for it in ops if not prefixes or any(reaches(it, p) for p in prefixes)]:
            yield seq, ops


class Past:
    """One group's states, by `seq`."""

    def __init__(self, group, changes, record, check):
        self.changes, self.seqs, self.states = changes, [0], [{}]
        self.applied, self.letters = {}, []
        by_tag = {it.tag: it for it in record.sent}
        for seq, _, ops in changes:
            state = dict(self.states[-1])
            check("P99 seqs rise, through moves", seq > self.seqs[-1], group, seq)
            last = ops[-1] if ops else ["", b"", b""]
            if last[2] == b"tag" and last[3] in by_tag:
                sent = by_tag[last[3]]
                check("P188 applied once", sent.tag not in self.applied, sent.tag, sent.kind)
                check("P95 applied in its group", sent.group == group, sent.tag)
                due = resolve(state, sent.commit, seq)
                check("P17 P98 P186 P197 applied as the model says", ops == due, ops, due)
                self.applied[sent.tag] = seq
            elif last[2] == b"tag" or last[2].startswith(b"undelivered/"):
                sent = by_tag[re.search(rb"L(w\d+\.\d+);", last[3])[1]]
                due = resolve(state, sent.commit.send[0], seq)
                if last[2] == b"tag":
                    check("P109 a letter applies whole", ops == due, ops, due)
                else:
                    # Its text is a commit of its own, a little after the failure.
                    tries = (resolve(it, sent.commit.send[0], seq) for it in self.states[-100:])
                    check("P113 only a failed letter is undelivered", None in tries, ops)
                self.letters.append(sent)
            else:
                is_due = all(it[0] != "put" and it[2] in (b"t/", b"u/") for it in ops)
                check("P76 nothing else but expiries", is_due, ops)
            for op in ops:
                apply(state, op, seq)
            self.seqs.append(seq)
            self.states.append(state)
        saved = [it for it in record.sent if it.group == group and it.tag in self.applied]
        saved.sort(key=lambda it: it.ended)
        self.ends = [it.ended for it in saved]
        self.floors = [0, *accumulate((self.applied[it.tag] for it in saved), max)]
        saved.sort(key=lambda it: it.began)
        self.starts = [it.began for it in saved]
        self.ceilings = [2**64, *accumulate((self.applied[it.tag] for it in saved[::-1]), min)]
        self.ceilings.reverse()

    def index(self, seq):
        return bisect_right(self.seqs, seq) - 1

    def at(self, seq, lanes=()):
        all = self.states[self.index(seq)].items()
        return {key: it for key, it in all if not lanes or key[0] in lanes}

    def floor(self, time):
        """The last commit that had been answered by then."""
        return self.floors[bisect_left(self.ends, time)]

    def ceiling(self, time):
        """The first that was sent after then."""
        return self.ceilings[bisect_right(self.starts, time)]


def may_have_posted(sent, lone_runs):
    """Whether bug 1124 leaves it unknown: its letters may be from a run whose disk is gone."""
    if not (lone_runs and sent.outcome == "forgotten" and sent.commit.send):
        return False
    partition, request = sent.attempts[-1]
    id, fence, tenure = request.commit.id, request.fence, request.commit.group.tenure
    if sent.kind == "bare":
        runs = lone_runs[partition]
        may_be_older = fence != next(iter(runs)) and tenure <= runs[fence]
    elif sent.kind == "group_born":
        may_be_older = id.group_born != (fence + tenure) % 2**64
    else:
        may_be_older = id.born != fence
    return may_be_older and "its letters may have arrived" in sent.answers[-1][-1]


def judge_commits(record, pasts, check, lone_runs):
    orders = defaultdict(list)
    for it in record.sent:
        past = pasts[it.group]
        seq, about = past.applied.get(it.tag), (it.tag, it.kind, it.outcome, it.receipt[:1])
        if it.outcome == "saved":
            check(f"P1 P188 saved at its seq, {it.kind}", seq == it.receipt[0], *about, seq)
            orders[it.group, it.order[0]].append(it.receipt[0])
        else:
            is_excused = may_have_posted(it, lone_runs)
            is_decided = it.outcome in ("conflict", "refused")
            check("P188 every commit is decided", is_decided or is_excused, *about)
            check(f"P15 P16 P179 {it.outcome} is never applied", seq is None, *about, seq)
        if it.outcome == "conflict":
            first, last = past.index(past.floor(it.began)), past.index(past.ceiling(it.ended) - 1)
            fails = any(
                resolve(at, it.commit, 2**60) is None for at in past.states[first : last + 1]
            )
            check("P16 P26 a conflict has a saved cause", fails, *about)
    for who, seqs in orders.items():
        swapped = [(a, b) for a, b in pairwise(seqs) if a > b]
        check("P184 P187 a client's commits keep their order", not swapped, who, swapped)
    for mistake, is_saved in record.strays:
        check("P97 P103 P114 P184 P190 a mistaken commit is not saved", not is_saved, mistake)
    for sent, is_retry, outcome, more, born in record.repeats:
        about = sent.tag, sent.kind, sent.outcome, sent.receipt, is_retry, outcome, more
        about += born, sent.left
        if outcome == "saved":
            check("P19 P119 P181 a repeat gets the same receipt", more == sent.receipt, *about)
        elif outcome != "unknown" and (is_retry or more != "moved"):
            # Its writer never heard this answer, so it may have moved `born` on, and saved it then.
            holds = sent.outcome != "saved" or sent.receipt[0] > sent.left.get(born, 2**64)
            check("P183 P189 no repeat denies a saved commit", holds, *about)
    for group, past in pasts.items():
        due = [it for it in record.sent if it.commit.send and it.tag in pasts[it.group].applied]
        due = Counter(it.tag for it in due if it.commit.send[0].group.name == group)
        got = Counter(it.tag for it in past.letters)
        check("P109 P111 the letters of saved commits, once", got == due, got - due, due - got)
        for sender, theirs in pasts.items():
            seqs = [theirs.applied.get(it.tag, 0) for it in past.letters if it.group == sender]
            check("P110 letters keep their order", seqs == sorted(seqs), sender, group)


def judge_reads(record, pasts, check):
    for group, began, asked, got in record.reads:
        past = pasts[group]
        state = past.at(got.head.seq)
        check("P30 P104 reads are fresh", got.head.seq >= past.floor(began), group, got.head.seq)
        for it, answer in zip(asked, got.answers, strict=True):
            if get := it.get("get"):
                value = answer.value
                found = (value.value, value.version) if value.HasField("value") else None
                due = state.get((LANES[get["shard"]], get["key"]))
                check("P31 P100 a get is at the head", found == due, group, got.head.seq, get)
                continue
            scan, page = it["scan"], answer.page
            due = [
                (key, *rest) for (lane, key), rest in state.items() if lane == LANES[scan["shard"]]
            ]
            due = [e for e in due if scan["start"] <= e[0] < (scan["end"] or b"\xff" * 9)]
            due.sort(reverse=scan["reverse"])
            found, limit = [(e.key, e.value, e.version) for e in page.entries], scan["limit"]
            cursor = page.cursor if page.HasField("cursor") else None
            holds = found == due[:limit] and cursor == [*due, [None]][len(found)][0]
            check("P33 a scan and its cursor", holds, group, got.head.seq, scan, cursor, found, due)
    for group, began, lanes, head, keys in record.dumps:
        past = pasts[group]
        holds = sorted(keys) == sorted(past.at(head.seq, lanes).items())
        check("P101 a dump is at one fresh root", holds and head.seq >= past.floor(began), group)
    for group, time, seq in record.ages:
        check("P36 P120 P215 SeqAt by age is never late", seq < pasts[group].ceiling(time), group)


def judge_feeds(record, pasts, check):
    for it in record.feeds:
        past = pasts[it.group]
        due = past.changes[past.index(it.after) : past.index(it.reached)]
        due, got = list(sift(due, it.lanes, it.prefixes)), list(sift(it.changes, ()))
        first = next(((a, b) for a, b in zip(got, due, strict=False) if a != b), None)
        check("P192 P193 P201 a feed by gRPC", got == due, it.lanes, it.prefixes, first, len(got))
        if it.keys is not None:
            holds = sorted(it.keys) == sorted(past.at(it.after, it.lanes).items())
            check("P195 a snapshot by gRPC", holds, it.group, it.after)


def judge_typescript(plans, lines, pasts, record, check):
    def raw(it):
        return bytes.fromhex(it) if isinstance(it, str) else it

    names = set(pasts)

    def within(spans):
        at = {it: int(hashlib.sha256(it).hexdigest()[:12], 16) for it in names}
        return [it for it in names if any(first <= at[it] <= last for first, last in spans)]

    mirrors, changes, began = defaultdict(dict), defaultdict(list), {}
    for feed, kind, *rest in map(json.loads, lines):
        if kind == "began":
            began[feed] = rest[0]
        elif kind == "error":
            record.errors.append(f"TypeScript {rest[0]}")
            check("P200 a feed fails only as unavailable", rest[0].startswith("Unav"), rest)
        elif kind == "key":
            group, lane, key, *entry = map(raw, rest)
            names.add(group)
            check(
                "P195 keys come first, once",
                (lane, key) not in mirrors[feed, group],
                feed,
                group,
                key,
            )
            mirrors[feed, group][lane, key] = tuple(entry)
        elif kind == "reset":
            for group in within(rest[0]):
                is_cut = plans[feed]["snapshot"] and not changes[feed, group]
                check("P196 a reset has a cause", is_cut, feed, group)
                mirrors[feed, group], changes[feed, group] = {}, []
        else:
            ops = [(it[0], *map(raw, it[1:])) for it in rest[2]]
            for group in within(rest[0]) if kind == "expiry" else [raw(rest[0])]:
                changes[feed, group].append((rest[1], ops))
                for op in ops:
                    apply(mirrors[feed, group], op, rest[1])
    for feed, plan in enumerate(plans):
        lanes = list(map(raw, plan["lanes"]))
        for group in [raw(plan["group"])] if plan["group"] else pasts:
            past, got = pasts[group], changes[feed, group]
            due = list(sift(past.changes, lanes))
            tail = [it for it in due if got and it[0] >= got[0][0]]
            first = next(((a, b) for a, b in zip(got, tail, strict=False) if a != b), None)
            check("P192 P193 P338 a feed in TypeScript", got and got == tail, plan, group, first)
            if plan["snapshot"]:
                holds = mirrors[feed, group] == past.at(2**64, lanes)
                check("P195 P197 a mirror in TypeScript", holds, plan, group)
            else:
                missed = due[: len(due) - len(tail)]
                holds = not missed or missed[-1][0] < past.ceiling(began[feed])
                check("P194 all after the first batch", holds, plan, group)


def judge_roots(record, past, rule, check):
    kinds = dict(put=shardroot.Put, delete=shardroot.Delete, expire=shardroot.Expire)
    kinds |= dict(delete_range=shardroot.DeleteRange)
    shards = [auditor.ZERO] * 8
    roots, leaves = {0: auditor.global_root(shards)}, {0: list(shards)}
    for seq, time, ops in past.changes:
        ops = [kinds[kind](LANES.index(lane), *rest) for kind, lane, *rest in ops]
        auditor.apply(shards, shardroot.Change(seq, time, ops or [rule]))
        roots[seq], leaves[seq] = auditor.global_root(shards), list(shards)
    for _, root, seq in (it.receipt for it in record.sent if it.receipt):
        check("P37 P185 a receipt's root", roots.get(seq) == root, seq)
    for *_, got in record.reads:
        check("P37 P169 any copy's root", roots.get(got.head.seq) == got.head.root, got.head.seq)
    for began, proof in record.proofs:
        top, seq = proof.shard_root, proof.head.seq
        for level, it in enumerate(proof.path):
            top = auditor.keyed("node", it + top if proof.shard >> level & 1 else top + it)
        holds = auditor.keyed("global", (8).to_bytes(4, "little") + top) == roots.get(seq)
        holds = holds and proof.shard_root == leaves[seq][proof.shard] and seq >= past.floor(began)
        check("P38 a proof leads to a fresh root", holds, seq)
    times = [it[1] for it in past.changes]
    check("P204 dates never go back", all(a <= b for a, b in pairwise(times)))
    for began, date, seq in record.dates:
        due = past.seqs[bisect_right(times, date)]
        check("P35 SeqAt from history", min(due, past.floor(began)) <= seq <= due, seq, due)
