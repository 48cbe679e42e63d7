"""A partition and its network as a model, and a driver for the client's steps in made-up time."""

import heapq
from functools import partial
from itertools import count

from grpc import StatusCode

from shardroot._transport import Call, Collect, Done, Failure, Receive, Sleep, Stream, advance
from shardroot.v1 import commit_pb2, node_pb2

ADDR, ROOT = "db1:7400", bytes(32)


class Store:
    """It runs no number up to a client's highest. What changes nothing stays in memory, and the
    next record lists its number. A refusal is never listed."""

    def __init__(self, rng):
        self.rng, self.term, self.fence, self.deposed = rng, 1, 1, None
        # By identity: the `seq`s of what is saved, and the verdicts that are only in memory.
        self.receipts, self.verdicts = {}, {}
        # By client: the highest number that a record has, and the one that the next will list.
        self.listed, self.owed = {}, {}
        # The key of each commit that ran, and whether it changed anything.
        self.ran = []

    def restart(self, is_election):
        self.deposed = (self.term, self.fence) if is_election else self.deposed
        self.term, self.fence = self.term + is_election, self.fence + 1
        self.verdicts, self.owed = {}, {}

    def answer(self, call):
        if call.method == "Locate":
            is_stale = self.deposed and self.rng.random() < 0.1
            term, fence = self.deposed if is_stale else (self.term, self.fence)
            head = {"seq": len(self.receipts)}
            return node_pb2.NodeInfo(role=node_pb2.ROLE_LEADER, term=term, fence=fence, head=head)
        if call.request.fence != self.fence:
            return Failure("fenced", StatusCode.UNAVAILABLE, {"shardroot-error": "unknown"})
        if call.method == "Commit":
            verdict = self.judge(call.request.commit)
            if isinstance(verdict, int):
                return commit_pb2.Receipt(seq=verdict, root=ROOT, root_seq=verdict)
            trailers = {"shardroot-error": verdict[0], "shardroot-cause": verdict[1]}
            return Failure("not saved", StatusCode.ABORTED, trailers)
        batch = commit_pb2.OutcomeBatch()
        # A stream may break half way.
        taken = call.request.commits[: self.rng.choice([1, None, None, None])]
        for at, verdict in enumerate(map(self.judge, taken)):
            if isinstance(verdict, int):
                batch.saved.add(root=ROOT, root_seq=verdict, positions=[at], seqs=[verdict])
            else:
                kind, cause = (word.upper() for word in verdict)
                batch.unsaved.add(position=at, verdict=f"VERDICT_{kind}", cause=f"CAUSE_{cause}")
        return batch

    def judge(self, commit):
        """Gives a `seq`, or a verdict and its cause."""
        identity = client, number = commit.id.client, commit.id.number
        if identity in (known := self.receipts | self.verdicts):
            return known[identity]
        if number <= max([self.listed.get(client, 0), *(n for of, n in known if of == client)]):
            return "refused", "superseded"
        if commit.id.HasField("born") and commit.id.born != self.fence:
            return self.verdicts.setdefault(identity, ("refused", "superseded"))
        if self.rng.random() < 0.15:
            return self.verdicts.setdefault(identity, ("refused", "disk_error"))
        if not commit.id.HasField("born"):
            self.owed[client] = number
        if commit.conditions and self.rng.random() < 0.5:
            return self.verdicts.setdefault(identity, ("conflict", "unreachable"))
        changes = bool(commit.ops) and not commit.skip_unchanged
        self.ran += [(op.put.key, changes) for op in commit.ops]
        if not changes:
            return self.verdicts.setdefault(identity, len(self.receipts))
        self.listed, self.owed = self.listed | self.owed, {}
        return self.receipts.setdefault(identity, len(self.receipts) + 1)


class Pending:
    """A call, which ends with the first of its answer and its deadline."""

    def __init__(self):
        self.outcomes, self.then = [], None

    def end(self, outcome):
        if not self.done():
            self.outcomes = [outcome, None]
            if self.then:
                self.then(self.outcomes.pop(0))

    def done(self):
        return bool(self.outcomes)

    def cancel(self):
        self.end(Failure.cut_off())


class World:
    """Requests and answers may be lost, or come long after their callers have given up."""

    def __init__(self, rng):
        self.rng, self.store, self.now, self.loss = rng, Store(rng), 0.0, 0.0
        # How much longer `Locate` may take each way, so that its answers pass each other.
        self.locate_seconds = 0.0
        self._events, self._order = [], count()

    def monotonic(self):
        return self.now

    def after(self, seconds, event):
        heapq.heappush(self._events, (self.now + seconds, next(self._order), event))

    def run(self):
        while self._events:
            self.now, _, event = heapq.heappop(self._events)
            event()

    def drive(self, operation, finish, outcome=None):
        if operation.gi_frame is None:
            return
        resume = partial(self.drive, operation, finish)
        match step := advance(operation, outcome):
            case Done():
                finish(step.value)
            case Call():
                call = self._send(step)
                if step.gives_stream:
                    resume(Stream(call, None, lambda: None))
                else:
                    call.then = resume
            case Receive(stream) | Collect(stream) if stream.call.done():
                stream.call.outcomes.append(None)
                resume(stream.call.outcomes.pop(0))
            case Receive(stream):
                stream.call.then = resume
            case Sleep(seconds):
                self.after(seconds, resume)
            case _:
                resume()

    def _send(self, step):
        # The client changes its messages for the next try.
        request = type(step.request).FromString(step.request.SerializeToString())
        step, call = Call(step.addr, step.method, request, step.reply, step.timeout), Pending()
        loss = self.loss / 4 if step.method == "Locate" else self.loss
        slowest = 0.05 + self.locate_seconds * (step.method == "Locate")

        def carry(event):
            if self.rng.random() >= loss:
                self.after(self.rng.uniform(0.001, slowest), event)
            elif self.rng.random() < 0.5:
                self.after(self.rng.uniform(0, 20), event)

        carry(lambda: carry(partial(call.end, self.store.answer(step))))
        self.after(step.timeout, partial(call.end, Failure.silence(step.timeout)))
        return call
