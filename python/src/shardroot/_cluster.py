"""What a client has learned of its cluster. Its siblings share it.

An address may pass to another cluster, so a node is believed only once it is shown to be of the
cluster that first served this client. A stranger's answer changes nothing here.
"""

import re
import threading
import time
from collections.abc import Iterable, Sequence

from grpc import StatusCode

from shardroot._errors import Invalid
from shardroot._patience import SUSPECT, TRANSIENT, Patience
from shardroot._transport import Call, Failure, Operation, Redial
from shardroot.v1 import node_pb2


class Astray(Failure):
    """An address leads to another node than it should. That counts as no answer."""

    def __init__(self, message: str) -> None:
        super().__init__(message, StatusCode.UNAVAILABLE, {})


class Stranger(Astray):
    """That node is of another cluster, or has another store."""


def serves(info: node_pb2.NodeInfo) -> bool:
    return info.role in (node_pb2.ROLE_LEADER, node_pb2.ROLE_FOLLOWER) and info.HasField("head")


def is_blank(info: node_pb2.NodeInfo) -> bool:
    """A blank node says that it is of partition 0, and may yet join any."""
    return not (info.cluster or info.members or info.HasField("head"))


class Cluster:
    """Safe to share between threads."""

    def __init__(self, seeds: str | Sequence[str], timeout: float) -> None:
        listed = seeds.split(",") if isinstance(seeds, str) else seeds
        self.seeds = [seed.strip() for seed in listed]
        if not self.seeds or not all(re.fullmatch(r"[^\s,/]+:\d+", seed) for seed in self.seeds):
            raise ValueError(f"cannot connect to {seeds!r}: give one or more HOST:PORT")
        self.timeout = timeout
        # Every address that any node has named, the latest last.
        self.heard_of: dict[str, None] = {}
        self.failed_at: dict[str, float] = {}
        # Each partition's members, as a node that serves it last named them, after the address
        # that it answered at. Behind a proxy, only that may be in reach.
        self.members: dict[int, list[str]] = {}
        # The id and epoch of each partition's store, as its leader first gave them.
        self.origins: dict[int, tuple[str, int]] = {}
        # The same, by the latest word of any node that serves it.
        self._stores: dict[int, tuple[str, int]] = {}
        self.map: dict[int, node_pb2.Partition] = {}
        # Whether a seed is known to belong to partition 0.
        self._has_default = False
        self._generations: dict[int, int] = {}
        # 0 while no node has given one, as lone nodes and those of older releases do not. Until a
        # node has served, it only says whose map and generations these are.
        self._nonce, self._is_pinned = 0, False
        self._lock = threading.RLock()

    def entrances(self) -> list[str]:
        """Addresses that lead into the cluster, and so to any partition."""
        return [addr for members in list(self.members.values()) for addr in members] + self.seeds

    def generation(self, partition: int) -> int:
        """Nodes of an earlier generation than this must not answer for `partition`."""
        return self._generations.get(partition, 0)

    def mapped(self, partition: int) -> list[str]:
        placed = self.map.get(partition)
        return [member.addr for member in placed.members] if placed else []

    def learn(self, partition: int, generation: int, members: Iterable[str]) -> None:
        with self._lock:
            self._generations[partition] = max(generation, self.generation(partition))
            self.heard_of |= dict.fromkeys(members)

    def merge(self, found: node_pb2.PartitionMap) -> None:
        """Keeps the later of each partition's placements."""
        with self._lock:
            for new in found.partitions:
                self.learn(new.id, new.generation, (member.addr for member in new.members))
                held = self.map.get(new.id, new)
                # Older releases give no version, so theirs counts as news.
                if (held.generation, held.version) <= (new.generation, new.version or held.version):
                    self.map[new.id] = new
            self._has_default |= not set(self.seeds).isdisjoint(self.mapped(0))

    def fetch_map(self, addr: str, patience: Patience) -> Operation[None]:
        self.merge((yield _ask_for_map(addr, patience)))

    def locate(self, addr: str, patience: Patience) -> Operation[node_pb2.NodeInfo]:
        """Asks `addr` what it is. Raises `Astray` unless it is the right node of ours."""
        asked_at = time.monotonic()
        try:
            info: node_pb2.NodeInfo = yield Call(
                addr, "Locate", node_pb2.LocateRequest(), node_pb2.NodeInfo, patience.timeout(addr)
            )
        except Failure as failure:
            if failure.code in TRANSIENT:
                patience.refusing.discard(addr)
                raise
            # An address may pass to another service, with errors of its own. So a lasting error
            # counts as no answer, until every way into the cluster has given one.
            patience.refusing.add(addr)
            if patience.refusing.issuperset(self.entrances()):
                raise
            raise Astray(str(failure)) from None
        patience.refusing.discard(addr)
        patience.note_round_trip(time.monotonic() - asked_at)
        if (is_ours := self._meet(addr, info)) is None:
            is_ours = self._recognizes(addr, info, (yield _ask_for_map(addr, patience)))
        if not is_ours and not info.store_id:
            # With no nonce, one of ours looks the same until it has opened its store.
            raise Astray(f"it has no store open: {info.detail}")
        if not is_ours:
            raise Stranger(
                f"it holds store {info.store_id} at epoch {info.epoch}, "
                "which this client was not using"
            )
        # A proxy's address is no node's own name.
        if info.members and info.addr != addr and addr in self.heard_of:
            if addr not in self.seeds:
                raise Astray(f"it leads to the node {info.addr}")
            # A given address may be a tunnel, whatever its name.
            yield Redial(addr)
        return info

    def note_failure(self, addr: str, failure: Failure, patience: Patience) -> Operation[None]:
        """Raises unless the failure is worth another try."""
        self.failed_at[addr] = time.monotonic()
        # A connection that stays open never looks its name up again.
        is_silent = failure.code == StatusCode.DEADLINE_EXCEEDED
        is_suspect = failure.code in SUSPECT and not (is_silent and patience.was_hasty())
        if is_suspect or isinstance(failure, Astray):
            yield Redial(addr, may_work=is_silent)
        patience.failed(addr, failure)

    def confirm_default(self, patience: Patience) -> Operation[None]:
        """Looks for a node of partition 0 among the seeds, and raises if none can be one.

        Whoever names no partition and gives only another's addresses almost surely means that one.
        """
        while not self._has_default:
            elsewhere = set()
            for addr in sorted(self.seeds, key=lambda addr: self.failed_at.get(addr, 0)):
                try:
                    info = yield from self.locate(addr, patience)
                    patience.problem = info.detail and f"{addr}: {info.detail}"
                    if info.partition != 0:
                        # The map places the seeds that do not answer.
                        yield from self.fetch_map(addr, patience)
                        elsewhere |= {addr}.union(*map(self.mapped, list(self.map)))
                        patience.problem = (
                            f"{addr} serves partition {info.partition}, and no partition was "
                            "named: pass `partition`"
                        )
                except Failure as failure:
                    yield from self.note_failure(addr, failure, patience)
                if self._has_default:
                    return
                if elsewhere.issuperset(self.seeds):
                    raise Invalid(patience.problem)
            yield patience.pause()

    def _meet(self, addr: str, info: node_pb2.NodeInfo) -> bool | None:
        """Whether a node is ours, by what it says of itself. With None, its map must tell."""
        with self._lock:
            store = self._stores.get(info.partition)
            if self._is_pinned and not is_blank(info):
                if self._nonce and (info.cluster or not info.members):
                    if self._nonce != info.cluster:
                        return False
                elif store != (info.store_id, info.epoch) and (self.origins or self.members):
                    return None
            self._learn_from(addr, info)
            return True

    def _recognizes(self, addr: str, info: node_pb2.NodeInfo, found: node_pb2.PartitionMap) -> bool:
        """Whether a node's map has one of our nodes, other than itself, where we know it to be."""
        with self._lock:
            for placed in found.partitions:
                ours = set(self.members.get(placed.id) or self.mapped(placed.id)) - {info.addr}
                if any(member.addr in ours for member in placed.members):
                    self._learn_from(addr, info)
                    return True
            return False

    def _learn_from(self, addr: str, info: node_pb2.NodeInfo) -> None:
        if info.cluster:
            if self._nonce not in (0, info.cluster):
                assert not self._is_pinned, "only a stranger has another nonce"
                self.map, self._generations = {}, {}
            self._nonce = info.cluster
        self.learn(info.partition, info.generation, info.members)
        if info.partition == 0 and not is_blank(info):
            self._has_default |= not set(self.seeds).isdisjoint([addr, *info.members])
        # One that does not serve may be left over from a cluster that was restored elsewhere.
        if serves(info) and info.generation == self.generation(info.partition):
            self._is_pinned = True
            self._stores[info.partition] = info.store_id, info.epoch
            if info.members:
                self.members[info.partition] = list(dict.fromkeys([addr, *info.members]))


def _ask_for_map(addr: str, patience: Patience) -> Call:
    return Call(addr, "Map", node_pb2.MapRequest(), node_pb2.PartitionMap, patience.timeout(addr))
