"""Finds each partition's leader, and tries a request until some node answers it."""

import re
import threading
import time
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from dataclasses import dataclass
from typing import TypeVar

from shardroot._errors import Error, Invalid
from shardroot._patience import Patience
from shardroot._transport import Call, Failure, Operation
from shardroot.v1 import common_pb2, node_pb2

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
    expires: float


class Cluster:
    """What a client knows of all partitions."""

    def __init__(self, seeds: str | Sequence[str], timeout: float) -> None:
        listed = seeds.split(",") if isinstance(seeds, str) else seeds
        self.seeds = [seed.strip() for seed in listed]
        if not self.seeds or not all(re.fullmatch(r"[^\s,/]+:\d+", seed) for seed in self.seeds):
            raise ValueError(f"cannot connect to {seeds!r}: give one or more HOST:PORT")
        self.timeout = timeout
        # Every address that any node has named, the latest last.
        self.heard_of: dict[str, None] = {}
        self._routers: dict[int | None, Router] = {}
        self._generations: dict[int, int] = {}
        self._lock = threading.Lock()

    def router(self, partition: int | None) -> "Router":
        return self._routers.setdefault(partition, Router(self, partition))

    def known_addrs(self) -> list[str]:
        members = [addr for router in list(self._routers.values()) for addr in router.members]
        return list(dict.fromkeys(self.seeds + members))

    def generation(self, partition: int) -> int:
        """Nodes of an earlier generation than this must not answer for `partition`."""
        return self._generations.get(partition, 0)

    def learn(self, partition: int, generation: int, members: Iterable[str]) -> None:
        with self._lock:
            self._generations[partition] = max(generation, self.generation(partition))
            self.heard_of |= dict.fromkeys(members)

    def learn_map(self, found: node_pb2.PartitionMap) -> None:
        for it in found.partitions:
            self.learn(it.id, it.generation, (member.addr for member in it.members))

    def refresh(self) -> Operation[None]:
        """Follows each partition's members, or an idle client would know only retired nodes."""
        for router in list(self._routers.values()):
            yield from router.refresh()


class Router:
    """What a client knows of one partition. Safe to share between threads."""

    def __init__(self, cluster: Cluster, partition: int | None) -> None:
        self.cluster = cluster
        self.partition = partition or 0
        # Whether this is sure to be the partition that the caller means.
        self.is_meant = partition is not None
        self.members: list[str] = []
        self._route: Route | None = None
        self._failed_at: dict[str, float] = {}
        self._lock = threading.Lock()
        self._header = common_pb2.Header(version=PROTOCOL_VERSION, partition=self.partition)

    def header(self) -> common_pb2.Header:
        """Makes a node refuse if it has another store, or has lost what this client saw."""
        header = common_pb2.Header()
        with self._lock:
            header.CopyFrom(self._header)
        header.generation = self.cluster.generation(self.partition)
        return header

    def saw(self, seq: int) -> None:
        with self._lock:
            self._header.seen_seq = max(self._header.seen_seq, seq)

    def ask(
        self, attempt: Callable[[Route, float], Operation[T]], patience: Patience | None = None
    ) -> Operation[T]:
        """Runs `attempt` on the leader, with a timeout, until it ends without a transient fault."""
        patience = patience or Patience(self.cluster.timeout)
        while True:
            route = self._route
            if route is None or route.expires < time.monotonic():
                route = self._route = yield from self._find_leader(patience)
            if route is not None:
                try:
                    return (yield from attempt(route, patience.timeout()))
                except Failure as failure:
                    self._note_failure(route.addr, failure, patience)
            yield patience.pause()

    def refresh(self) -> Operation[None]:
        """Asks who the members are now, if that is due. A lone node is never replaced."""
        route = self._route
        if len(self.members) > 1 and (route is None or route.expires < time.monotonic()):
            with suppress(Error):
                self._route = yield from self._find_leader(Patience(self.cluster.timeout))

    def _note_failure(self, addr: str, failure: Failure, patience: Patience) -> None:
        self._route = None
        self._failed_at[addr] = time.monotonic()
        patience.failed(addr, failure)

    def _find_leader(self, patience: Patience) -> Operation[Route | None]:
        """Asks each known node once, and those that they name, until one claims to lead.

        Nodes that failed lately come last, so a paused or deposed leader is soon passed over.
        """
        if not self.is_meant and not (yield from self._confirm_default(patience)):
            return None
        waiting = self.members + self.cluster.known_addrs()
        asked: set[str] = set()
        lost = True
        while waiting := self._unasked(waiting, asked, lost):
            addr = min(waiting, key=lambda addr: self._failed_at.get(addr, 0))
            asked.add(addr)
            try:
                request = node_pb2.LocateRequest()
                info = yield Call(addr, "Locate", request, node_pb2.NodeInfo, patience.timeout())
                self.cluster.learn(info.partition, info.generation, info.members)
                ours = info.partition == self.partition
                if ours and info.generation < self.cluster.generation(self.partition):
                    patience.problem = f"{addr} is left over from before it was recreated"
                elif ours and info.role == node_pb2.ROLE_LEADER and info.HasField("head"):
                    return self._adopt(addr, info)
                elif ours:
                    lost &= info.role != node_pb2.ROLE_FOLLOWER
                    waiting = (yield from self._ask_member(addr, info, patience)) + waiting
                else:
                    self.members = yield from self._members_in_map(addr, info, patience)
                    lost &= info.role not in (node_pb2.ROLE_LEADER, node_pb2.ROLE_FOLLOWER)
                waiting += self.members
            except Failure as failure:
                self._note_failure(addr, failure, patience)
        return None

    def _confirm_default(self, patience: Patience) -> Operation[bool]:
        """Looks for a node of partition 0 among the seeds, and raises if none can be one.

        Whoever names no partition and gives only another's addresses almost surely means that one.
        """
        seeds, elsewhere = set(self.cluster.seeds), set()
        for addr in sorted(self.cluster.seeds, key=lambda addr: self._failed_at.get(addr, 0)):
            try:
                request = node_pb2.LocateRequest()
                info = yield Call(addr, "Locate", request, node_pb2.NodeInfo, patience.timeout())
                if info.partition == 0:
                    # A blank node says 0 too, and may yet join any partition.
                    self.is_meant |= bool(info.members) or info.HasField("head")
                    patience.problem = f"{addr}: {info.detail}"
                else:
                    # The map places the seeds that do not answer.
                    found = yield from self._fetch_map(addr, patience)
                    placed = {
                        member.addr: it.id for it in found.partitions for member in it.members
                    }
                    self.is_meant |= any(placed.get(seed) == 0 for seed in seeds)
                    elsewhere |= {addr, *placed}
                    patience.problem = (
                        f"{addr} serves partition {info.partition}, and no partition was named: "
                        "pass `partition`"
                    )
            except Failure as failure:
                self._note_failure(addr, failure, patience)
            if self.is_meant:
                return True
            if seeds <= elsewhere:
                raise Invalid(patience.problem)
        return False

    def _fetch_map(self, addr: str, patience: Patience) -> Operation[node_pb2.PartitionMap]:
        request = node_pb2.MapRequest()
        found: node_pb2.PartitionMap = yield Call(
            addr, "Map", request, node_pb2.PartitionMap, patience.timeout()
        )
        self.cluster.learn_map(found)
        return found

    def _unasked(self, waiting: list[str], asked: set[str], lost: bool) -> list[str]:
        """Those that are left to ask. While no node serves, that is any that was ever named."""
        left = [addr for addr in waiting if addr not in asked]
        if left or not lost:
            return left
        return [addr for addr in list(self.cluster.heard_of) if addr not in asked][-1:]

    def _ask_member(
        self, addr: str, info: node_pb2.NodeInfo, patience: Patience
    ) -> Operation[list[str]]:
        """Learns what it can from a member that does not lead, and gives whom to ask next."""
        self.members = list(info.members) or self.members
        if info.members and not info.leader:
            # One that was replaced knows only the members of its day, but it still keeps the map.
            mapped = yield from self._members_in_map(addr, info, patience)
            self.members = list(dict.fromkeys(mapped + self.members))
        patience.problem = f"{addr}: {info.detail or 'it knows no leader that answers'}"
        self._failed_at.pop(info.leader, None)
        return [info.leader] if info.leader else []

    def _members_in_map(
        self, addr: str, info: node_pb2.NodeInfo, patience: Patience
    ) -> Operation[list[str]]:
        found = yield from self._fetch_map(addr, patience)
        for partition in found.partitions:
            if partition.id == self.partition:
                return [member.addr for member in partition.members]
        patience.problem = f"{addr} knows no partition {self.partition}"
        # A node that has only just joined may have no map yet.
        if (found.partitions or info.role == node_pb2.ROLE_LEADER) and not self.members:
            raise Invalid(f"{patience.problem}: see `shardroot cluster status`")
        return self.members

    def _adopt(self, addr: str, info: node_pb2.NodeInfo) -> Route:
        self.members = [addr, *(member for member in info.members if member != addr)]
        self._failed_at.pop(addr, None)
        with self._lock:
            if not self._header.store_id:
                self._header.store_id, self._header.epoch = info.store_id, info.epoch
        return Route(addr, info, time.monotonic() + ROUTE_SECONDS)
