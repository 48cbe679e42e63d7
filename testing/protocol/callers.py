"""Callers that speak gRPC by the manual, and record all that they send and get."""

import itertools
import random
import time
from contextlib import suppress
from dataclasses import dataclass, field
from time import monotonic

import grpc
from wire import commits, common, covers, feeds, groups, reads, stores, verdict_of

LANES = [b"", b"a", b"a0", b"a/", b"*", b"\xff\0"]
KEYS = [b"", b"k", b"k/", b"k/1", b"k/1/m/", b"k/1/m/x", b"k/2/m/y", b"k0", b"\xff", b"\xff\xff"]
KEYS += [b"t/1", b"t/2", b"u/1", b"n", b"n2", b"k/1/x/m/", b"\0"]
PATTERNS = [b"k/", b"k/*/m/", b"m/", b"t/", b"\xff", b"*/1"]
VERDICTS = ["unknown", "invalid", "conflict", "refused"]


@dataclass
class Sent:
    group: bytes | None
    tag: bytes
    kind: str
    commit: object = field(repr=False)
    began: float
    order: tuple = ()
    route: tuple = ()
    outcome: str = "unknown"
    receipt: tuple = ()
    ended: float = float("inf")
    attempts: list = field(default_factory=list, repr=False)
    answers: list = field(default_factory=list)
    # Each `born` that its writer moved on from with no answer, and the store's `seq` by then.
    left: dict = field(default_factory=dict)


@dataclass
class Record:
    sent: list = field(default_factory=list)
    repeats: list = field(default_factory=list)
    strays: list = field(default_factory=list)
    reads: list = field(default_factory=list)
    dumps: list = field(default_factory=list)
    proofs: list = field(default_factory=list)
    dates: list = field(default_factory=list)
    ages: list = field(default_factory=list)
    feeds: list = field(default_factory=list)
    errors: list = field(default_factory=list)
    is_over: bool = False
    feeds_end: bool = False


def plain_op(op, lanes):
    """(kind, lane, key, ...), where a lane of None stands for all."""
    kind = op.WhichOneof("kind")
    it = getattr(op, kind)
    lane = None if it.shard == 2**32 - 1 else lanes[it.shard]
    if kind == "delete_range":
        bounds = (getattr(it, f) if it.HasField(f) else None for f in ("end", "before_seq"))
        return kind, lane, it.start, *bounds
    return kind, lane, *(getattr(it, f.name) for f in it.DESCRIPTOR.fields if f.name != "shard")


def random_ops(rng, tag, seen):
    ops, appended = [], set()
    for _ in range(rng.randint(0, 4)):
        at, key = dict(shard=rng.randrange(len(LANES))), rng.choice(KEYS)
        before, pick = max(0, seen + rng.randint(-200, 20)), rng.random()
        if pick < 0.4:
            value = rng.choice([tag, b"7", b"", tag * 3000 if pick < 0.01 else b"x"])
            ops.append(dict(put=dict(at, key=key, value=b"1" if key == b"n" else value)))
        elif pick < 0.5:
            ops.append(dict(delete=dict(at, key=key)))
        elif pick < 0.62:
            start, end = sorted([key, rng.choice(KEYS)])
            bounds = dict(end=rng.choice([end, end, None]), before_seq=rng.choice([before, None]))
            ops.append(dict(delete_range=dict(at, start=start, **bounds)))
        elif pick < 0.68:
            ops.append(dict(expire=dict(at, pattern=rng.choice(PATTERNS), before_seq=before)))
        elif pick < 0.85:
            ops.append(dict(add=dict(at, key=rng.choice([b"n", b"n2"]), by=rng.randint(-1, 3))))
        elif at["shard"] not in appended:
            appended.add(at["shard"])
            ops.append(dict(append=dict(at, prefix=b"m/", value=tag)))
    return [*ops, dict(put=dict(shard=0, key=b"tag", value=tag))]


class Writer:
    def __init__(self, fleet, record, names, number, seed):
        self.fleet, self.record, self.names = fleet, record, names
        self.name, self.rng = b"w%d" % number, random.Random(f"{seed}/{number}")
        kinds = ["born", "bare", "fixed"] + ["group_born"] * (names != [None])
        self.kind, self.numbers = kinds[number % len(kinds)], itertools.count(1, 1 + number % 2)

    def make(self, group, route, since):
        rng, number = self.rng, next(self.numbers)
        tag = b"%s.%d" % (self.name, number)
        commit = commits.Commit(ops=random_ops(rng, tag, since))
        commit.id.CopyFrom(commits.Identity(client=self.name, number=number, since=since))
        commit.id.settled_below = max(0, number - 300)
        if self.kind != "bare":
            commit.skip_unchanged = rng.random() < 0.2
            if rng.random() < 0.3:
                expect = rng.choice([dict(absent=True), dict(absent=False), dict(value=b"7")])
                lane = rng.randrange(len(LANES))
                commit.conditions.add(shard=lane, key=rng.choice(KEYS), **expect)
        else:
            # Known issue 1037: only this counter never fails.
            for op in (it for it in commit.ops if it.HasField("add")):
                op.add.key = b"n"
        if group is not None:
            commit.group.CopyFrom(common.Group(name=group, lanes=LANES[1:]))
            if rng.random() < 0.1:
                to = dict(name=rng.choice(self.names), lanes=LANES[1:])
                commit.send.add(group=to, ops=random_ops(rng, b"L" + tag + b";", since))
        sent = Sent(group, tag, self.kind, commit, monotonic(), (self.name, number), route)
        self.record.sent.append(sent)
        return sent

    def run(self):
        while not self.record.is_over:
            group = self.rng.choice(self.names)
            route = self.fleet.route(group)
            since = self.fleet.leader(route[0])[1].head.seq
            count = self.rng.choice([1, 1, 3, 12])
            waiting = [self.make(group, route, since) for _ in range(count)]
            while waiting:
                # One that was told `moved` waits until the others are decided where they were sent.
                due = [it for it in waiting if it.route]
                if not due:
                    due, route = waiting, self.fleet.route(group)
                    for it in due:
                        it.route = route
                self.attempt(due)
                waiting = [it for it in waiting if it.outcome == "unknown"]
                time.sleep(0.01)

    def attempt(self, due):
        partition, tenure = due[0].route
        node, info = self.fleet.leader(partition)
        header = self.fleet.header(partition)
        for it in due:
            id = it.commit.id
            is_unanswered = it.attempts and it.attempts[-1][0] == partition
            if it.kind == "born" and is_unanswered and id.born != info.fence:
                it.left[id.born] = info.head.seq
            if it.kind == "born" or (it.kind == "fixed" and not it.attempts):
                id.born = info.fence
            elif it.kind == "group_born" and not it.attempts:
                id.group_born = (info.fence + tenure) % 2**64
            if it.group is not None:
                it.commit.group.tenure = tenure
            request = commits.CommitRequest(header=header, commit=it.commit, fence=info.fence)
            it.attempts.append((partition, request))
        patience = self.rng.choice([0.002, 0.005, 0.02, 1, 1, 1])
        if len(due) == 1 and self.rng.random() < 0.7:
            try:
                got = node.store.Commit(request, timeout=patience)
                self.end(due[0], "saved", "", (got.seq, got.root, got.root_seq))
            except grpc.RpcError as error:
                self.end(due[0], *verdict_of(error), text=error.details())
            return
        parts = ([it.commit for it in due[at : at + 4]] for at in range(0, len(due), 4))
        batches = [commits.CommitBatch(header=header, commits=it, fence=info.fence) for it in parts]
        with suppress(grpc.RpcError):
            for got in node.store.CommitStream(iter(batches), timeout=patience):
                for it in got.saved:
                    for position, seq in zip(it.positions, it.seqs, strict=True):
                        self.end(due[position], "saved", "", (seq, it.root, it.root_seq))
                for it in got.unsaved:
                    cause = commits.Cause.Name(it.cause)[6:].lower()
                    self.end(due[it.position], VERDICTS[it.verdict], cause, text=it.message)

    def end(self, sent, outcome, cause, receipt=(), text=""):
        sent.answers.append((sent.route, outcome, cause, text))
        if outcome in ("refused", "invalid") or cause in ("forgotten", "rolled_back"):
            self.record.errors.append(f"{sent.kind} {outcome} {cause}: {text}")
        if cause == "moved":
            sent.route = ()
        elif cause == "forgotten":
            sent.outcome = cause
        elif outcome != "unknown":
            sent.receipt, sent.ended, sent.outcome = receipt, monotonic(), outcome


def repeat(fleet, record, rng):
    """Sends an old attempt again: as the network delayed it, or with the present fence."""
    sent = rng.choice(record.sent[-rng.choice([50, 3000]) :] or [None])
    if not sent or not sent.attempts:
        return
    was_decided = sent.outcome != "unknown"
    partition, request = rng.choice(sent.attempts)
    if is_retry := was_decided and rng.random() < 0.7:
        partition, request = sent.attempts[-1]
        request = commits.CommitRequest(commit=request.commit)
        if sent.group is not None and sent.kind in ("bare", "group_born"):
            partition, tenure = fleet.route(sent.group)
            request.commit.group.tenure = rng.choice([tenure, 0])
        request.header.CopyFrom(fleet.header(partition))
    node, info = fleet.leader(partition)
    if is_retry:
        request.fence = info.fence
    try:
        got = rng.choice([node, node, fleet.any(partition)]).store.Commit(request, timeout=0.5)
        answer = "saved", (got.seq, got.root, got.root_seq)
    except grpc.RpcError as error:
        answer = verdict_of(error)
    record.repeats.append((sent, is_retry, *answer, request.commit.id.born))


def stray(fleet, record, rng, names):
    """Sends a commit with one mistake to any node. Its key would also show in the feed."""
    group = rng.choice(names)
    partition, tenure = fleet.route(group)
    put = dict(put=dict(key=b"stray"))
    named = group and dict(name=group, tenure=tenure)
    commit = dict(ops=[put], group=named)
    request = commits.CommitRequest(header=fleet.header(partition), commit=commit)
    mistakes = {
        "P190 version": dict(header=dict(version=2)),
        "P190 partition": dict(header=dict(partition=partition + 1)),
        "P190 store": dict(header=dict(store_id=request.header.store_id[::-1])),
        "P190 epoch": dict(header=dict(epoch=request.header.epoch + 1)),
        "P190 generation": dict(header=dict(generation=1)),
        "P190 seen_seq": dict(header=dict(seen_seq=2**50)),
        "P184 long name": dict(commit=dict(id=dict(client=b"x" * 129, number=1))),
        "P184 reserved name": dict(commit=dict(id=dict(client=b"\0copy 1", number=1))),
    }
    if group is None:
        mistakes["P103 group"] = dict(commit=dict(group=dict(name=b"g")))
        mistakes["P114 letter"] = dict(commit=dict(send=[dict(group=dict(name=b"g"), ops=[put])]))
    else:
        letter = dict(group=dict(name=group), ops=[put])
        large = letter | dict(ops=[dict(put=dict(key=b"stray", value=bytes(2**20 + 1)))])
        mistakes["P97 name"] = dict(commit=dict(group=dict(name=b"x" * 65, tenure=0)))
        mistakes["P97 lane"] = dict(commit=dict(group=dict(lanes=[b"x" * 256])))
        mistakes["P97 key"] = dict(commit=dict(ops=[dict(put=dict(key=b"x" * 3073))]))
        mistakes["P114 two letters"] = dict(commit=dict(send=[letter, letter]))
        mistakes["P114 large letter"] = dict(commit=dict(send=[large]))
    mistake, node = rng.choice(list(mistakes)), fleet.any(partition)
    request.MergeFrom(commits.CommitRequest(**mistakes[mistake]))
    batch = commits.CommitBatch(header=request.header, commits=[request.commit])
    is_saved = False
    with suppress(grpc.RpcError):
        if rng.random() < 0.5:
            is_saved = bool(node.store.Commit(request, timeout=1).root)
        else:
            is_saved = any(it.saved for it in node.store.CommitStream(iter([batch]), timeout=1))
    record.strays.append((mistake, is_saved))


def entries(lane, all):
    return [((lane, it.key), (it.value, it.version)) for it in all]


def dump(fleet, group, lanes):
    partition, _ = fleet.route(group)
    node, header = fleet.any(partition), fleet.header(partition)
    if group is None:
        request = stores.DumpRequest(header=header, shards=map(LANES.index, lanes))
        chunks = list(node.store.Dump(request, timeout=3))
    else:
        request = groups.GroupDumpRequest(header=header, group=dict(name=group, lanes=lanes))
        chunks = list(node.groups.Dump(request, timeout=3))
    assert chunks[-1].last
    parts = (entries(LANES[it.shard] if group is None else it.lane, it.entries) for it in chunks)
    return chunks[0].head, [it for part in parts for it in part]


def read(fleet, record, rng, names):
    group, pick = rng.choice(names), rng.random()
    partition, tenure = fleet.route(group)
    # Any partition may be asked. One that does not serve the group must say so.
    if rng.random() < 0.3 and group is not None:
        partition, tenure = rng.randrange(len(fleet.crews)), 0
    named = group and dict(name=group, lanes=LANES[1:], tenure=tenure)
    node, header = fleet.any(partition), fleet.header(partition, group=named)
    header.seen_seq, began = 0, monotonic()
    if pick < 0.7:
        asked = []
        for _ in range(4):
            lane, (start, end) = rng.randrange(len(LANES)), sorted(rng.sample(KEYS, 2))
            scan = dict(shard=lane, start=start, end=rng.choice([end, None]))
            scan |= dict(reverse=rng.random() < 0.5, limit=rng.choice([1, 2, 5, None]))
            asked.append(rng.choice([dict(get=dict(shard=lane, key=start)), dict(scan=scan)]))
        got = node.store.Read(reads.ReadRequest(header=header, reads=asked), timeout=0.5)
        record.reads.append((group, began, asked, got))
    elif pick < 0.8:
        lanes = rng.sample(LANES, rng.randrange(3))
        record.dumps.append((group, began, lanes, *dump(fleet, group, lanes)))
    elif pick < 0.9:
        age = rng.uniform(0, 20)
        request = stores.SeqAtRequest(header=header, age_micros=int(age * 1e6))
        seq = node.store.SeqAt(request, timeout=0.5).seq
        record.ages.append((group, monotonic() - age, seq))
    elif group is None:
        request = stores.ProveRequest(header=header, shard=rng.randrange(8))
        record.proofs.append((began, node.store.Prove(request, timeout=0.5)))
        date = int((time.time() - rng.uniform(0, 30)) * 1e6)
        request = stores.SeqAtRequest(header=header, time_micros=date, from_history=True)
        record.dates.append((began, date, node.store.SeqAt(request, timeout=1).seq))


def seq_of(cursor):
    return int(cursor.split("@")[0])


class Follower:
    """A feed of one group as feed.proto describes it, or of the plain partition."""

    def __init__(self, fleet, record, group, lanes=(), prefixes=(), snapshot=False):
        self.fleet, self.record, self.group, self.maker = fleet, record, group, "gRPC"
        self.lanes, self.prefixes, self.changes, self.keys = lanes, prefixes, [], None
        self.partition, self.cursor, self.line, self.copy, self.seal = 0, "0", 0, 0, None
        self.named = group and dict(name=group, lanes=lanes)
        while group is not None:
            self.partition, _ = fleet.route(group)
            node, request = fleet.any(self.partition), self.look(self.partition)
            if snapshot:
                chunks = list(node.feeds.Snapshot(request, timeout=3))
                sight, parts = chunks[0].sight, [it for chunk in chunks for it in chunk.lanes]
                self.keys = [entry for it in parts for entry in entries(it.lane, it.entries)]
            else:
                sight = node.feeds.Look(request, timeout=1)
            if sight.deeds:
                self.cursor, self.copy = sight.cursor, sight.deeds[0].copy
                break
        if group is None and (lanes or prefixes):
            self.cursor = str(max(0, fleet.leader(0)[1].head.seq - random.choice([0, 3000])))
        self.after = self.reached = seq_of(self.cursor)
        record.feeds.append(self)

    def look(self, partition, move=None):
        header, positions = self.fleet.header(partition), "000000000000-ffffffffffff"
        return feeds.LookRequest(header=header, group=self.named, positions=positions, move=move)

    def step(self):
        if seal := self.seal:
            request = self.look(seal.partition, seal.move)
            sight = self.fleet.any(seal.partition).feeds.Look(request, timeout=1)
            if sight.WhichOneof("outcome") == "taken":
                self.partition, self.copy = seal.partition, sight.taken.copy
                self.cursor = f"{sight.taken.tenure}@{seal.origin.split('@')[1]}"
            elif sight.WhichOneof("outcome"):
                assert sight.cancelled, "a move was lost with no recovery"
            else:
                return
            self.seal = None
        request = stores.WatchRequest(
            header=self.fleet.header(self.partition), cursor=self.cursor, line=self.line
        )
        if self.group is None:
            request.shards.extend(map(LANES.index, self.lanes))
            request.prefixes.extend(self.prefixes)
        else:
            request.pool.CopyFrom(feeds.PoolFeed(group=self.named, copy=self.copy))
        call = self.fleet.any(self.partition).store.Watch(request, timeout=random.uniform(0.1, 4))
        for batch in call:
            assert batch.after_seq == seq_of(self.cursor), (batch.after_seq, self.cursor)
            for it in batch.changes:
                self.take(it, LANES)
            for it in batch.notes:
                kind = it.WhichOneof("kind")
                if kind == "group":
                    assert it.group.name == self.group
                    self.take(it, [b"", *it.group.lanes])
                elif kind == "sealed" and covers(it.sealed.positions, self.group):
                    self.cursor, self.line = f"{it.seq}@{self.cursor.split('@')[1]}", 0
                    self.seal, self.reached = it.sealed, it.seq
                    call.cancel()
                    return
                assert kind != "left" or not covers(it.left, self.group), "left with no recovery"
            self.cursor, self.line, self.reached = batch.cursor, batch.line, seq_of(batch.cursor)

    def take(self, change, lanes):
        ops = [plain_op(op, lanes) for op in change.ops]
        self.changes.append((change.seq, change.time_micros, ops))
