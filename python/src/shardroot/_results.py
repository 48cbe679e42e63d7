"""What a caller gets back."""

from dataclasses import dataclass

from shardroot.v1 import commit_pb2, read_pb2, store_pb2

ROOT_BYTES = 32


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
    """A delete in the change feed."""

    shard: int
    key: bytes


@dataclass(frozen=True)
class DeleteRange:
    """A range delete in the change feed."""

    shard: int
    start: bytes
    end: bytes | None
    before_seq: int | None


@dataclass(frozen=True)
class Expire:
    """In the change feed: the keys that begin with `pattern` and are older than `before_seq` go."""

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


def versioned(value: read_pb2.Value) -> Versioned | None:
    return Versioned(value.value, value.version) if value.HasField("value") else None


def page(message: read_pb2.Page) -> Page:
    entries = [Entry(entry.key, entry.value, entry.version) for entry in message.entries]
    return Page(entries, message.cursor if message.HasField("cursor") else None)


def changes(batch: store_pb2.ChangeBatch) -> Changes:
    return Changes([_change(change) for change in batch.changes], batch.cursor)


def _change(change: store_pb2.Change) -> Change:
    ops = [_op(op) for op in change.ops]
    for placed in change.other_ops:
        ops.insert(placed.position, _op(placed.op))
    return Change(change.seq, change.time_micros / 1e6, ops)


def _op(op: commit_pb2.Op) -> Op:
    match op.WhichOneof("kind"):
        case "put":
            return Put(op.put.shard, op.put.key, op.put.value)
        case "delete":
            return Delete(op.delete.shard, op.delete.key)
        case "delete_range":
            span = op.delete_range
            end = span.end if span.HasField("end") else None
            before_seq = span.before_seq if span.HasField("before_seq") else None
            return DeleteRange(span.shard, span.start, end, before_seq)
        case "expire":
            return Expire(op.expire.shard, op.expire.pattern, op.expire.before_seq)
        case "set_retention":
            rule = op.set_retention
            after = rule.after_micros if rule.HasField("after_micros") else None
            return SetRetention(0, rule.pattern, after)
        case "backdate":
            load = op.backdate
            return Backdate(0, load.of_shard, load.first, load.last, load.age_micros)
        case kind:
            raise ValueError(f"the feed has an operation of kind {kind}: use a newer client")
