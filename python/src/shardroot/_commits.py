"""Saves a commit exactly once, through any number of retries."""

import os
import secrets
from collections import deque
from operator import index

from shardroot._errors import Conflict, Error, Invalid, Refused, Unavailable, Unknown
from shardroot._patience import TRANSIENT
from shardroot._requests import Commit, Identity, encode
from shardroot._results import Receipt
from shardroot._routing import Route, Router
from shardroot._transport import Call, Failure, Operation
from shardroot.v1 import commit_pb2

# What a node accepts in one request. The commit limit is lower, and a node checks that itself.
MAX_REQUEST_BYTES = 40 << 20


class Identities:
    """Hands out identities, with at most one undecided commit under each client name.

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


class Saving:
    """One commit on its way to a verdict."""

    def __init__(
        self, router: Router, identities: Identities, commit: Commit, identity: Identity | None
    ) -> None:
        self._router = router
        self._identities = identities
        self._identity = identity
        self._own_identity = identity is None
        # An identity from the caller may have been sent before.
        self._in_doubt = identity is not None
        # A copy, so that every try is the same commit.
        self._request = commit_pb2.CommitRequest(commit=commit.message)

    def run(self) -> Operation[Receipt]:
        if (size := self._request.ByteSize()) > MAX_REQUEST_BYTES:
            raise Invalid(f"commit too large: {size} bytes, and the limit is {32 << 20}")
        try:
            return (yield from self._router.ask(self._attempt))
        except (Conflict, Refused, Unknown):
            raise
        except Error as error:
            # This says nothing of an earlier try, which may yet be saved.
            if self._identity is not None and self._in_doubt:
                raise Unknown(str(error), self._identity) from None
            if isinstance(error, Unavailable):
                raise Refused(str(error), "unreachable") from None
            raise

    def _attempt(self, route: Route, timeout: float) -> Operation[Receipt]:
        if self._identity is None:
            self._identity = self._identities.take(since=route.info.head.seq)
        identity, request = self._identity, self._request
        request.header.CopyFrom(self._router.header())
        request.fence = route.info.fence
        request.commit.id.CopyFrom(
            commit_pb2.Identity(
                client=encode(identity.client),
                number=index(identity.number),
                settled_below=identity.number if self._own_identity else 0,
                since=identity.since,
            )
        )
        try:
            receipt = yield Call(route.addr, "Commit", request, commit_pb2.Receipt, timeout)
        except Failure as failure:
            raise self._judge(failure, identity) from None
        self._router.saw(receipt.root_seq)
        self._decided(identity)
        return Receipt(receipt.seq, receipt.root, receipt.root_seq)

    def _judge(self, failure: Failure, identity: Identity) -> Exception:
        """The commit's verdict, or the failure itself for the router to deal with."""
        cause = failure.trailers.get("shardroot-cause", "")
        match failure.trailers.get("shardroot-error"):
            case "conflict":
                self._decided(identity)
                return Conflict(str(failure))
            case "refused":
                self._decided(identity)
                return Refused(str(failure), cause)
            case "invalid":
                # The commit itself is at fault, so no try of it can have been saved.
                self._in_doubt = False
            case _ if cause == "forgotten":
                return Unknown(str(failure), identity)
            case _:
                self._in_doubt |= failure.code in TRANSIENT
        return failure

    def _decided(self, identity: Identity) -> None:
        if self._own_identity:
            self._identities.give_back(identity)
