"""Saves commits exactly once, through any number of retries.

The invariant: a commit is sent under a fence only when each commit that was given up before it
began is decided, or cannot run under that fence. Such a one could still run in two ways.

- A try is on its way. That ends with a verdict on it, with a later fence, or with a verdict on a
  higher number of its name.
- Its caller has an identity that we made, and sends it again to find out. That identity is `born`
  under the fence of a try, so it runs only where that try could.

`tests/test_order.py` checks this against a model, and lists the exceptions.
"""

import os
import random
import secrets
import threading
import time
from collections import deque
from dataclasses import replace
from itertools import accumulate, count
from operator import index

from grpc import StatusCode

from shardroot._errors import Conflict, Error, Invalid, Refused, Unavailable, Unknown
from shardroot._patience import TRANSIENT
from shardroot._requests import Commit, Identity, encode
from shardroot._results import ROOT_BYTES, Receipt
from shardroot._routing import Route, Router
from shardroot._transport import Call, Closed, Collect, Failure, Operation, Receive, Sleep, Stream
from shardroot.v1 import commit_pb2

# What surely fits in one request. A commit's limits are lower, and a node checks those itself.
MAX_REQUEST_BYTES, MAX_REQUEST_PARTS = 39 << 20, 200_000
# A group holds one commit of any size, or at most this many with this many bytes in all.
GROUP, GROUP_BYTES = 128, 512 << 10
# What the slowest link is taken to carry in a second, and how long its node may take besides.
SLOWEST_BYTES, SLOWEST_SECONDS = 16 << 10, 5
# An upload's connection may have died in silence. So it gets this long at first, and grows toward
# what the slowest link needs only by running out.
FIRST_UPLOAD_SECONDS, UPLOAD_GROWTH = 20.0, 4
POLL_SECONDS, LONGEST_POLL_SECONDS = 0.01, 0.25

Outcome = Receipt | Error
CANCELLED = Error("it was cancelled")


class Identities:
    """Hands out identities, with at most one call's commits undecided under each client name.

    A store never runs a number below its client's highest, and calls that run side by side may
    arrive in any order. So each takes a name of its own, and returns it once it is decided.
    """

    def __init__(self) -> None:
        self._free: dict[int, deque[Identity]] = {}

    def take(self, since: int) -> Identity:
        try:
            last = self._ours().pop()
        except IndexError:
            last = Identity(f"py-{secrets.token_hex(12)}", 0)
        return Identity(last.client, last.number + 1, since)

    def give_back(self, decided: Identity) -> None:
        self._ours().append(decided)

    def _ours(self) -> deque[Identity]:
        # A forked process must not use its parent's names: it would get the parent's receipts.
        return self._free.setdefault(os.getpid(), deque())


class Sender:
    """What the commits to one partition share."""

    def __init__(self, router: Router) -> None:
        self.router = router
        self.identities = Identities()
        # Groups that were given up with a try on its way. The network may deliver it at any time,
        # so no later commit is sent until it is decided, or can no longer run.
        self.loose: set[Saving] = set()
        self.starts = count()


class Saving:
    """A group of commits on their way to their verdicts, in one call for each try.

    They have one client name and rising numbers, and are otherwise independent.
    """

    def __init__(self, sender: Sender, is_named: bool, identity: Identity | None) -> None:
        self._sender, self._is_named = sender, is_named
        self._router, self._identities = sender.router, sender.identities
        # That of the first commit.
        self._identity = identity
        self._own_identity = identity is None
        # An identity from the caller may have been sent before.
        self._in_doubt = identity is not None
        # Where the tries went that may still be on their way, by their fences.
        self._sent_under: dict[int, Route] = {}
        # Whether any caller still waits.
        self._is_running = True
        # Its place among the sender's groups, once it has all its commits.
        self._start = 0
        # The try that settles it after that, which one later commit at a time looks after.
        self._upload: Stream | None = None
        self._upload_seconds = FIRST_UPLOAD_SECONDS
        self._turn = threading.Lock()
        # The commits are copies, so that every try sends the same.
        self._batch = commit_pb2.CommitBatch()
        # The places of those that were sent, and whose callers have gone on without them.
        self._withdrawn: set[int] = set()
        self._bytes = 0
        self._outcomes: list[Outcome | None] = []

    def add(self, commit: Commit) -> bool:
        """Takes one more commit before `run`, unless the group is too large for it."""
        if (size := commit.message.ByteSize()) > MAX_REQUEST_BYTES:
            raise Invalid(f"commit too large: {size} bytes, and the limit is {32 << 20}")
        if (parts := len(commit.message.ops) + len(commit.message.conditions)) > MAX_REQUEST_PARTS:
            raise Invalid(f"commit too large: {parts} parts, and the limit is 100000 operations")
        if self._outcomes and (self._bytes + size > GROUP_BYTES or len(self._outcomes) == GROUP):
            return False
        self._batch.commits.append(commit.message)
        self._bytes += size
        self._outcomes.append(None)
        return True

    def withdraw(self, at: int) -> None:
        """Leaves a commit out of all later tries, since its caller has gone on without it."""
        if self._outcomes[at] is not None:
            return
        if not self._sent_under:
            self._outcomes[at] = CANCELLED
        else:
            self._withdrawn.add(at)
            self._loosen()

    def run(self) -> Operation[list[Outcome]]:
        """Gives each commit's outcome, in the order that they were added."""
        failure: Error | Closed = CANCELLED
        self._start = next(self._sender.starts)
        try:
            yield from self._router.ask(self._attempt, self._is_named, "commit")
        except (Error, Closed) as error:
            failure = error
        finally:
            self._is_running = False
            if self._sent_under and None in self._outcomes:
                self._loosen()
        outcomes = [it or self._give_up(at, failure) for at, it in enumerate(self._outcomes)]
        is_over = not self._withdrawn and Unknown not in map(type, outcomes)
        if self._own_identity and self._identity and is_over:
            self._identities.give_back(self._identity_of(len(outcomes) - 1))
        return outcomes

    def _loosen(self) -> None:
        """Has later commits settle this group, unless it is a retry of one that they will."""
        if self._own_identity or not any(map(self._repeats, list(self._sender.loose))):
            self._sender.loose.add(self)

    def _repeats(self, earlier: "Saving") -> bool:
        """Whether `earlier` is over, and left the same commit and identity under these fences."""
        if earlier._is_running or not self._sent_under.keys() <= earlier._sent_under.keys():
            return False
        return self._batch.commits == earlier._batch.commits

    def _undecided(self) -> list[int]:
        places = (at for at, outcome in enumerate(self._outcomes) if outcome is None)
        return [at for at in places if at not in self._withdrawn]

    def _identity_of(self, at: int) -> Identity:
        assert self._identity is not None, "the first try names the commits"
        return replace(self._identity, number=self._identity.number + at)

    def _give_up(self, at: int, error: Error | Closed) -> Error:
        # The error says nothing of an earlier try, which may yet be saved.
        if self._identity is not None and (self._in_doubt or self._sent_under):
            return Unknown(str(error), self._identity_of(at))
        if isinstance(error, Closed):
            return Refused(str(error), "closed")
        return Refused(str(error), "unreachable") if isinstance(error, Unavailable) else error

    def _attempt(self, route: Route, timeout: float) -> Operation[None]:
        loose = self._sender.loose
        covered = {it for it in list(loose) if self._covers(it)}
        while left := [it for it in list(loose - covered) if it._may_precede(self)]:
            yield from (earlier := self._choose(left))._settle(route, timeout)
            earlier._forget()
        yield from self._send(route, timeout)
        if all(isinstance(it, Receipt | Conflict) for it in self._outcomes):
            for earlier in covered:
                earlier._forget()

    @staticmethod
    def _choose(left: list["Saving"]) -> "Saving":
        """Many calls may be settling at once, and share the work by starting anywhere. Uploads
        share a link too, so only the oldest start: one of any size, or a group's worth."""
        left.sort(key=lambda it: it._start)
        totals = accumulate(0 if it._own_identity else it._bytes for it in left)
        return random.choice(left[: max(1, sum(total <= GROUP_BYTES for total in totals))])

    def _may_precede(self, other: "Saving") -> bool:
        """A running group that began later is concurrent with `other`, and may wait for it."""
        return self is not other and not (self._is_running and self._start > other._start)

    def _forget(self) -> None:
        self._sender.loose.discard(self)
        if upload := self._upload:
            upload.cancel()

    def _covers(self, earlier: "Saving") -> bool:
        """Whether the store itself keeps `earlier` from running once this has been decided."""
        if self._own_identity or not self._identity:
            return False
        last = earlier._identity_of(len(earlier._outcomes) - 1)
        is_alike = encode(last.client) == encode(self._identity.client)
        return is_alike and last.number <= self._identity.number

    def _is_fenced_off(self, route: Route) -> bool:
        """After an election or a restart no earlier try can run, and nobody wants a new one."""
        return all(map(route.fences_off, self._sent_under.values()))

    def _would_revive(self, route: Route) -> bool:
        """Whether a copy could run under a fence that no try has had.

        Other calls forget the group once its own fences are gone, and would not wait for that
        copy. A leader that is asked afresh either fences the group off, or has had a try.
        """
        is_deposed = any(route.info.term < sent.info.term for sent in self._sent_under.values())
        return not is_deposed and route.info.fence not in self._sent_under

    def _settle(self, route: Route, timeout: float) -> Operation[None]:
        """Has it decided, or keeps it from ever running."""
        if self._is_fenced_off(route):
            return
        yield from self._wait_for_own_tries(timeout)
        if None not in self._outcomes:
            return
        if self._own_identity:
            return (yield from self._shut_out(route, timeout))
        try:
            yield from self._wait_for_upload(route, timeout)
        except Failure as failure:
            # What no node would take must not hold up all that comes after it. Any other failure
            # without a verdict may be from the wrong node, and says nothing of the earlier try.
            if None in self._outcomes and failure.code != StatusCode.INVALID_ARGUMENT:
                raise

    def _wait_for_own_tries(self, timeout: float) -> Operation[None]:
        """A stand-in would supersede the commits whose callers still wait."""
        end, pause = time.monotonic() + timeout, POLL_SECONDS
        while self._is_running and self._undecided():
            if time.monotonic() > end:
                raise Failure(
                    "a cancelled commit must be settled first", StatusCode.UNAVAILABLE, {}
                )
            yield Sleep(pause)
            pause = min(2 * pause, LONGEST_POLL_SECONDS)

    def _shut_out(self, route: Route, timeout: float) -> Operation[None]:
        """Has an empty stand-in decided, since the store then runs no lower number."""
        empty = Saving(self._sender, self._is_named, self._identity_of(len(self._outcomes)))
        empty.add(Commit())
        yield from empty._send(route, timeout)

    def _wait_for_upload(self, route: Route, timeout: float) -> Operation[None]:
        """A caller's numbers are not ours to use, so its commit itself must be decided. That may
        take longer than any one caller waits, so it is sent once, in the background."""
        end = time.monotonic() + timeout
        while self._outcomes == [None]:
            if time.monotonic() > end:
                raise Failure("an unknown commit must be settled first", StatusCode.UNAVAILABLE, {})
            yield Sleep(POLL_SECONDS)
            if self._turn.acquire(blocking=False):
                try:
                    yield from self._tend_upload(route)
                finally:
                    self._turn.release()

    def _tend_upload(self, route: Route) -> Operation[None]:
        if self._upload is None and self._outcomes == [None]:
            if self._would_revive(route):
                raise Failure("the leader may have changed", StatusCode.UNAVAILABLE, {})
            request = commit_pb2.CommitRequest(
                header=self._router.header(), commit=self._batch.commits[0], fence=route.info.fence
            )
            seconds = min(self._upload_seconds, SLOWEST_SECONDS + self._bytes / SLOWEST_BYTES)
            self._upload = yield Call(
                route.addr, "Commit", request, commit_pb2.Receipt, seconds, in_background=True
            )
        elif (upload := self._upload) and upload.call.done():
            self._upload = None
            upload.release()
            try:
                yield from self._hear(0, Collect(upload))
            except Failure as failure:
                if failure.code == StatusCode.DEADLINE_EXCEEDED:
                    self._upload_seconds *= UPLOAD_GROWTH
                raise

    def _send(self, route: Route, timeout: float) -> Operation[None]:
        if self._is_fenced_off(route):
            for at in self._withdrawn:
                self._outcomes[at] = self._outcomes[at] or CANCELLED
        if not (places := self._undecided()):
            return
        batch = self._batch
        if len(places) < len(self._outcomes):
            batch = commit_pb2.CommitBatch(commits=[batch.commits[at] for at in places])
        first = self._identity or self._identities.take(route.info.head.seq)
        if self._own_identity:
            first = replace(first, born=route.info.fence)
        self._identity = first
        number = index(first.number)
        settled_below = number if self._own_identity else 0
        named = commit_pb2.Identity(
            client=encode(first.client),
            settled_below=settled_below,
            since=first.since,
            born=first.born,
        )
        for commit, at in zip(batch.commits, places, strict=True):
            named.number = number + at
            commit.id.CopyFrom(named)
        batch.header.CopyFrom(self._router.header())
        batch.fence = route.info.fence
        send = self._send_one if len(places) == 1 else self._send_many
        before, self._sent_under = self._sent_under, {route.info.fence: route} | self._sent_under
        try:
            yield from send(route.addr, batch, places, timeout)
        except Failure as failure:
            if _was_not_run(failure):
                self._sent_under = before
            if self._undecided():
                raise

    def _send_one(
        self, addr: str, batch: commit_pb2.CommitBatch, places: list[int], timeout: float
    ) -> Operation[None]:
        [at] = places
        request = commit_pb2.CommitRequest(
            header=batch.header, commit=batch.commits[0], fence=batch.fence
        )
        yield from self._hear(at, Call(addr, "Commit", request, commit_pb2.Receipt, timeout))

    def _hear(self, at: int, step: Call | Collect) -> Operation[None]:
        try:
            receipt = yield step
        except Failure as failure:
            said = failure.trailers.get
            self._judge(at, said("shardroot-error", ""), said("shardroot-cause", ""), str(failure))
            raise
        self._confirm(at, Receipt(receipt.seq, receipt.root, receipt.root_seq))

    def _confirm(self, at: int, receipt: Receipt) -> None:
        if len(receipt.root) != ROOT_BYTES:
            raise Failure.garbled("a receipt has no root")
        self._router.saw(receipt.root_seq)
        self._outcomes[at] = receipt

    def _send_many(
        self, addr: str, batch: commit_pb2.CommitBatch, places: list[int], timeout: float
    ) -> Operation[None]:
        """Ends in a `Failure` if any commit is left undecided."""
        answers = commit_pb2.OutcomeBatch
        stream = yield Call(addr, "CommitStream", batch, answers, timeout, both_ways=True)
        while (answer := (yield Receive(stream))) is not None:
            self._in_doubt = True
            self._take(answer, places)
        if self._undecided():
            raise Failure("it left a commit undecided", StatusCode.UNAVAILABLE, {})

    def _take(self, answer: commit_pb2.OutcomeBatch, places: list[int]) -> None:
        for saved in answer.saved:
            root, root_seq = saved.root, saved.root_seq
            for position, seq in zip(saved.positions, saved.seqs, strict=True):
                self._confirm(places[position], Receipt(seq, root, root_seq))
        for unsaved in answer.unsaved:
            verdict = commit_pb2.Verdict.Name(unsaved.verdict).removeprefix("VERDICT_").lower()
            cause = commit_pb2.Cause.Name(unsaved.cause).removeprefix("CAUSE_").lower()
            self._judge(places[unsaved.position], verdict, cause, unsaved.message)

    def _judge(self, at: int, verdict: str, cause: str, message: str) -> None:
        """Records the outcome of a commit that has no receipt, unless another try may change it."""
        match verdict:
            case "conflict":
                self._outcomes[at] = Conflict(message)
            case "refused":
                self._outcomes[at] = Refused(message, cause)
            case "invalid":
                # The commit itself is at fault, so no try of it can have been saved.
                self._outcomes[at] = Invalid(message)
            case _ if cause == "forgotten":
                self._outcomes[at] = Unknown(message, self._identity_of(at))


def _was_not_run(failure: Failure) -> bool:
    """Whether a node turned a try away itself. A connection can give almost any status."""
    is_marked = "shardroot-error" in failure.trailers and failure.code not in TRANSIENT
    return is_marked or failure.code == StatusCode.PERMISSION_DENIED
