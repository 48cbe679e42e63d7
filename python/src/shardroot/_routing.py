"""Finds each partition's leader, and tries a request until some node answers it."""

import threading
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from typing import TypeVar

from grpc import StatusCode

from shardroot._cluster import Astray, Cluster, Stranger, is_blank, serves
from shardroot._errors import Error, Invalid
from shardroot._patience import REQUEST_GROWTH, Patience
from shardroot._transport import Call, Failure, Operation, Turn
from shardroot.v1 import common_pb2, node_pb2, read_pb2

T = TypeVar("T")

PROTOCOL_VERSION = 1

# How long what a leader said is relied on. A new identity takes its `since` from it, and one
# that is too old would make the store answer that it has forgotten the client. Asking
# again is also how a client learns of nodes that were replaced.
ROUTE_SECONDS = 2.0


@dataclass(frozen=True)
class Route:
    """A node that claims to lead, and what it said."""

    addr: str
    info: node_pb2.NodeInfo
    # It said so at some time between these.
    asked_at: float
    answered_at: float

    @property
    def is_old(self) -> bool:
        return self.answered_at + ROUTE_SECONDS < time.monotonic()

    def fences_off(self, sent: "Route") -> bool:
        """Whether no try that went by `sent` can run any more. Either node's word may be stale."""
        is_later = self.asked_at > sent.answered_at and self.info.term >= sent.info.term
        return is_later and self.info.fence != sent.info.fence

    def blame(self, failure: Failure) -> Failure:
        """A balancer may give a call to any node. Only a search can tell that the store is gone."""
        is_indirect = bool(self.info.members) and self.addr != self.info.addr
        is_mismatch = failure.code == StatusCode.FAILED_PRECONDITION
        return Astray(str(failure)) if is_indirect and is_mismatch else failure


Attempt = Callable[[Route, float], Operation[T]]


class Router:
    """What a client knows of one partition. Safe to share between threads."""

    def __init__(self, cluster: Cluster, partition: int) -> None:
        self.cluster = cluster
        self.partition = partition
        # Where its leader last answered, and the members that it named.
        self._addrs: list[str] = []
        self._route: Route | None = None
        self._seen = 0
        self._round_trips: list[float] = []
        # How long the last try took that was answered, by its kind.
        self._answer_seconds: dict[str, float] = {}
        # Set once the store was found without `_seen`. Later commits only hide that.
        self._rollback: str | None = None
        self._lock = threading.Lock()

    def header(self) -> common_pb2.Header:
        """Makes a node refuse if it has another store, or has lost what this client saw."""
        store_id, epoch = self.cluster.origins.get(self.partition, ("", 0))
        return common_pb2.Header(
            version=PROTOCOL_VERSION,
            partition=self.partition,
            store_id=store_id,
            epoch=epoch,
            seen_seq=self._seen,
            generation=self.cluster.generation(self.partition),
        )

    def saw(self, seq: int) -> None:
        with self._lock:
            self._seen = max(self._seen, seq)

    def check(self) -> None:
        """Raises, for good, once the store has been found rolled back."""
        if self._rollback is not None:
            raise Invalid(self._rollback)

    def ask(self, attempt: Attempt[T], is_named: bool, kind: str = "read") -> Operation[T]:
        """Runs `attempt` on the leader, with a timeout, until it ends without a transient fault.

        Unless the caller has named the partition, one of the seeds must belong to it. Each `kind`
        of request waits in a line of its own.
        """
        patience = Patience(self.cluster.timeout, self._round_trips)
        yield Turn((self.partition, kind), patience.longest_wait(self._answer_seconds.get(kind, 0)))
        if not is_named:
            yield from self.cluster.confirm_default(patience)
        while True:
            self.check()
            route = self._route
            if route is None or route.is_old:
                route = self._route = yield from self._find_leader(patience)
            if route is not None:
                began, timeout = time.monotonic(), patience.timeout(route.addr, REQUEST_GROWTH)
                try:
                    answer = yield from attempt(route, timeout)
                    self._answer_seconds[kind] = time.monotonic() - began
                    return answer
                except Failure as failure:
                    self._note_rollback(failure)
                    self._route = None
                    blamed = route.blame(failure)
                    yield from self.cluster.note_failure(route.addr, blamed, patience)
            yield patience.pause()

    def refresh(self) -> Operation[None]:
        """Asks who the members are now, if that is due. A lone node is asked too: it may grow."""
        route, is_known = self._route, self._addrs or self.partition in self.cluster.members
        if is_known and (route is None or route.is_old):
            seen, patience = self._seen, Patience(self.cluster.timeout, self._round_trips)
            with suppress(Error):
                route = self._route = yield from self._find_leader(patience)
                if route and route.info.head.seq < seen and self._rollback is None:
                    yield from self._look_for_rollback(route.addr, patience)

    def _look_for_rollback(self, addr: str, patience: Patience) -> Operation[None]:
        """A new leader may be behind for a moment. A read tells, before commits hide a loss."""
        request = read_pb2.ReadRequest(header=self.header())
        try:
            yield Call(addr, "Read", request, read_pb2.ReadResponse, patience.timeout(addr))
        except Failure as failure:
            self._note_rollback(failure)

    def _note_rollback(self, failure: Failure) -> None:
        # Release 0.2.0 says so only in words.
        is_said = "it was rolled back and has lost" in str(failure)
        is_mismatch = failure.code == StatusCode.FAILED_PRECONDITION
        if failure.trailers.get("shardroot-cause") == "rolled_back" or (is_mismatch and is_said):
            self._rollback = str(failure)

    def _find_leader(self, patience: Patience) -> Operation[Route | None]:
        """Asks each known node once, and those that they name, until one claims to lead.

        Its own nodes come first, and at first, if one of them serves, no others. Of each kind,
        those that failed lately come last, so a paused or deposed leader is soon passed over.
        """
        cluster, partition = self.cluster, self.partition
        own = self._addrs + cluster.members.get(partition, []) + cluster.mapped(partition)
        others = cluster.entrances()
        asked: set[str] = set()
        # Why the partition seems to be gone, or never to have been. One node's word is not enough.
        replaced = absent = ""
        lost, is_there = True, False
        while waiting := self._unasked(own, others, asked, lost):
            addr = min(waiting, key=lambda addr: cluster.failed_at.get(addr, 0))
            asked.add(addr)
            asked_at = time.monotonic()
            try:
                info = yield from cluster.locate(addr, patience)
                if info.partition != partition:
                    yield from cluster.fetch_map(addr, patience)
                    own = cluster.mapped(partition) + own
                    lost &= not serves(info)
                    if serves(info) and not cluster.mapped(partition):
                        absent = patience.problem = f"{addr} knows no partition {partition}"
                        # Its map may be out of date.
                        others += info.members
                elif info.generation < cluster.generation(partition):
                    patience.problem = f"{addr} is left over from before it was recreated"
                elif info.role == node_pb2.ROLE_LEADER and serves(info):
                    return self._adopt(addr, info, asked_at)
                else:
                    lost &= not serves(info)
                    is_there |= not is_blank(info)
                    own = (yield from self._ask_member(addr, info, patience)) + own
                    # One that is cut off may follow for good, and know nothing of its successors.
                    if serves(info) and patience.is_young():
                        others = []
            except Failure as failure:
                if isinstance(failure, Stranger) and addr in self._addrs:
                    replaced = f"{addr}: {failure}"
                yield from cluster.note_failure(addr, failure, patience)
        if replaced and not is_there:
            raise _replaced(replaced)
        if absent and not (is_there or self._addrs or cluster.mapped(partition)):
            raise Invalid(f"{absent}: see `shardroot cluster status`")
        return None

    def _unasked(self, own: list[str], others: list[str], asked: set[str], lost: bool) -> list[str]:
        """Those that are left to ask. While no node serves, that is any that was ever named."""
        left = [it for it in own if it not in asked] or [it for it in others if it not in asked]
        if left or not lost:
            return left
        return [addr for addr in list(self.cluster.heard_of) if addr not in asked][-1:]

    def _ask_member(
        self, addr: str, info: node_pb2.NodeInfo, patience: Patience
    ) -> Operation[list[str]]:
        """Learns what it can from a member that does not lead, and gives whom to ask next."""
        if info.members and not info.leader:
            # One that was replaced knows only the members of its day, but it still keeps the map.
            yield from self.cluster.fetch_map(addr, patience)
        patience.problem = f"{addr}: {info.detail or 'it knows no leader that answers'}"
        self.cluster.failed_at.pop(info.leader, None)
        named = [info.leader, *self.cluster.mapped(self.partition), *info.members]
        return list(filter(None, named))

    def _adopt(self, addr: str, info: node_pb2.NodeInfo, asked_at: float) -> Route:
        origin = info.store_id, info.epoch
        if (known := self.cluster.origins.setdefault(self.partition, origin)) != origin:
            found, used = (f"store {id} at epoch {epoch}" for id, epoch in (origin, known))
            raise _replaced(f"{addr} holds {found}, not {used}")
        self._addrs = [addr, *info.members]
        self.cluster.failed_at.pop(addr, None)
        self.saw(info.head.seq)
        return Route(addr, info, asked_at, time.monotonic())


def _replaced(what: str) -> Invalid:
    return Invalid(
        f"{what}: it was restored or replaced, or forced to recover; "
        "check the address, then make a new client"
    )
