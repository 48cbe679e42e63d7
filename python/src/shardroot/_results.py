"""What a caller gets back."""

from dataclasses import dataclass, field
from hashlib import sha256

from shardroot._native import Update


@dataclass(frozen=True)
class Head:
    """A global root, and the last `seq` that it covers."""

    seq: int
    root: bytes


@dataclass(frozen=True)
class Info:
    """A partition, as its leader describes it."""

    head: Head
    shards: int
    leader: str
    #: Names the store and its epoch. A feed's cursor is `f"{seq}@{origin}"`.
    origin: str
    #: Changes with every restart and election. See `Identity.born`.
    fence: int

    @property
    def cursor(self) -> str:
        """Where a feed of the commits after `head` starts."""
        return f"{self.head.seq}@{self.origin}"


@dataclass(frozen=True)
class Receipt:
    """Says that commit `seq` is saved, in a batch that ends at `root_seq` with `root`."""

    seq: int
    root: bytes
    root_seq: int
    #: The keys that its appends wrote, in order. None if several were numbered above `seq`.
    appended: list[bytes] | None = field(default=None, compare=False)


@dataclass(frozen=True)
class Versioned:
    """A value, and the `seq` that wrote it."""

    value: bytes
    version: int


@dataclass(frozen=True)
class Entry:
    """One key of a scan."""

    key: bytes
    value: bytes
    version: int


@dataclass(frozen=True)
class Page:
    """Entries in the scan's direction. `cursor` is set when the range has more."""

    entries: list[Entry]
    cursor: bytes | None


@dataclass(frozen=True)
class Reads:
    """One result for each read, all at `head`."""

    head: Head
    results: list[Versioned | Page | None]


@dataclass(frozen=True)
class Put:
    """A put in the change feed. An `add` or an `append` appears as the put that it became."""

    shard: int
    key: bytes
    value: bytes


@dataclass(frozen=True)
class Delete:
    """A delete in the change feed. It has `expired` if a timer has made it."""

    shard: int
    key: bytes
    expired: bool = False


@dataclass(frozen=True)
class DeleteRange:
    """A range delete in the change feed."""

    shard: int
    start: bytes
    end: bytes | None
    before_seq: int | None


@dataclass(frozen=True)
class Expire:
    """In the change feed: the keys that begin with `pattern` and are older than `before_seq` go.

    Those that its own commit puts stay.
    """

    shard: int
    pattern: bytes
    before_seq: int


@dataclass(frozen=True)
class SetRetention:
    """A change of a retention rule in the change feed. With no age, the rule is removed."""

    shard: int
    pattern: bytes
    after_micros: int | None


@dataclass(frozen=True)
class Backdate:
    """In the change feed: the keys that its commit puts were loaded, and already had this age."""

    shard: int
    of_shard: int
    first: bytes
    last: bytes
    age_micros: int


Op = Put | Delete | DeleteRange | Expire | SetRetention | Backdate


@dataclass(frozen=True)
class Change:
    """One saved commit. `time` is the leader's clock, in seconds since 1970."""

    seq: int
    time: float
    ops: list[Op]


@dataclass(frozen=True)
class Changes:
    """The feed's next commits, and the cursor to resume after them."""

    changes: list[Change]
    cursor: str


@dataclass(frozen=True)
class GroupChange:
    """One saved commit of a group. Each operation has its lane, or None if it is for all lanes."""

    group: bytes
    partition: int
    seq: int
    time: float
    ops: list[tuple[bytes | None, Op]]


@dataclass(frozen=True)
class Entries:
    """Part of a feed's snapshot: some keys of one lane."""

    group: bytes
    lane: bytes
    entries: list[Entry]


@dataclass(frozen=True)
class _OfPositions:
    #: Each interval's first and last.
    positions: list[tuple[int, int]]

    def covers(self, group: bytes) -> bool:
        """Whether it is about `group`."""
        position = int.from_bytes(sha256(group).digest()[:6])
        return any(first <= position <= last for first, last in self.positions)


@dataclass(frozen=True)
class Expiry(_OfPositions):
    """A commit that expired keys in all lanes of the groups that it covers."""

    seq: int
    time: float
    ops: list[Expire]


@dataclass(frozen=True)
class Reset(_OfPositions):
    """Forget what the feed gave of the groups that this covers. A snapshot gives them again."""


@dataclass(frozen=True)
class Events:
    """What a feed of groups has next, and the cursor to resume after that."""

    events: list[GroupChange | Entries | Expiry | Reset]
    cursor: str
    #: It has given any snapshot, and every commit that was saved before it was started.
    caught_up: bool


@dataclass(frozen=True)
class Updates:
    """What to do to a copy next, in order. Save `cursor` together with their effects."""

    updates: list[Update]
    cursor: str
    #: See `Events.caught_up`.
    caught_up: bool
    #: Names a partition whose groups have had no news for a whole timeout.
    outage: str | None
