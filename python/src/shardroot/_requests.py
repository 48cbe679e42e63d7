"""What a caller asks for. Wherever bytes go, text is taken as UTF-8.

A message takes None for "not set", which a node would read as shard 0 or as the empty key. So
every required field goes through `index` or `encode`, which refuse it.

The commonest operations are filled in place, which takes half the time. Their fields are checked
first, so that an error leaves no half of one in the commit.
"""

from dataclasses import dataclass, replace
from operator import index
from typing import Self

from shardroot.v1 import commit_pb2, read_pb2

Data = bytes | str


def encode(data: Data) -> bytes:
    if not isinstance(data, Data):
        raise TypeError(f"keys and values are bytes or text, not {type(data).__name__}")
    return data.encode() if isinstance(data, str) else data


def _shard(shard: int) -> int:
    if not 0 <= (number := index(shard)) < 1 << 32:
        raise ValueError(f"there is no shard {number}")
    return number


def encode_optional(data: Data | None) -> bytes | None:
    return None if data is None else encode(data)


def appended_key(prefix: Data, seq: int) -> bytes:
    """The key that `Commit.append` wrote in commit `seq`, if no key was ever put or loaded under
    `prefix`. Otherwise scan for it: its number may be higher, and a loaded key has a new version.
    """
    return encode(prefix) + b"%020d" % seq


@dataclass(frozen=True)
class Identity:
    """Names a commit across retries. A client's numbers must rise."""

    client: Data
    number: int
    since: int | None = None
    """A `seq` that the store had reached before the commit was first sent. Without one, a store
    that has forgotten other clients cannot tell that this one is new."""
    born: int | None = None
    """The `Info.fence` from before the commit was first sent. After a restart or an election the
    commit is then only looked up, so it is safe to repeat even if it changed nothing."""


class Commit:
    """Conditions and operations on any shards of one partition, applied all or not at all.

    With `skip_unchanged`, puts of the same value and deletes of absent keys are dropped.
    """

    def __init__(self, *, skip_unchanged: bool = False) -> None:
        self.message = commit_pb2.Commit(skip_unchanged=skip_unchanged)

    def put(self, shard: int, key: Data, value: Data) -> Self:
        """Sets `key` to `value`."""
        fields = _shard(shard), encode(key), encode(value)
        op = self.message.ops.add().put
        op.shard, op.key, op.value = fields
        return self

    def delete(self, shard: int, key: Data) -> Self:
        """Removes `key`."""
        self.message.ops.add(delete=commit_pb2.Delete(shard=index(shard), key=encode(key)))
        return self

    def delete_range(
        self, shard: int, start: Data, end: Data | None, *, before_seq: int | None = None
    ) -> Self:
        """Removes the keys from `start` up to but not including `end`, or to the shard's end.

        With `before_seq`, it removes only keys whose version is lower.
        """
        op = commit_pb2.DeleteRange(
            shard=index(shard), start=encode(start), end=encode_optional(end), before_seq=before_seq
        )
        self.message.ops.add(delete_range=op)
        return self

    def add(self, shard: int, key: Data, by: int) -> Self:
        """Adds to a counter: a signed 64-bit number in decimal text, 0 when absent."""
        if not -(1 << 63) <= index(by) < 1 << 63:
            raise ValueError(f"{by} is not a signed 64-bit number")
        fields = _shard(shard), encode(key), index(by)
        op = self.message.ops.add().add
        op.shard, op.key, op.by = fields
        return self

    def append(self, shard: int, prefix: Data, value: Data) -> Self:
        """Puts `value` under `prefix` and a number that sorts last there: see `appended_key`."""
        fields = _shard(shard), encode(prefix), encode(value)
        op = self.message.ops.add().append
        op.shard, op.prefix, op.value = fields
        return self

    def set_retention(self, pattern: Data, seconds: float | None) -> Self:
        """Has the store expire keys that begin with `pattern` at that age. `None` stops that."""
        after = None if seconds is None else round(seconds * 1e6)
        rule = commit_pb2.SetRetention(pattern=encode(pattern), after_micros=after)
        self.message.ops.add(set_retention=rule)
        return self

    def if_absent(self, shard: int, key: Data) -> Self:
        """Requires that `key` has no value."""
        self.message.conditions.add(shard=index(shard), key=encode(key), absent=True)
        return self

    def if_present(self, shard: int, key: Data) -> Self:
        """Requires that `key` has a value."""
        self.message.conditions.add(shard=index(shard), key=encode(key), absent=False)
        return self

    def if_version(self, shard: int, key: Data, version: int) -> Self:
        """Requires that `key` has a value, last written by commit `version`."""
        self.message.conditions.add(shard=index(shard), key=encode(key), version=index(version))
        return self

    def if_value(self, shard: int, key: Data, value: Data) -> Self:
        """Requires that `key` has this value."""
        self.message.conditions.add(shard=index(shard), key=encode(key), value=encode(value))
        return self


@dataclass(frozen=True)
class Get:
    """One key, as part of a read at one root."""

    shard: int
    key: Data


@dataclass(frozen=True)
class Scan:
    """The keys from `start` up to but not including `end`, or to the shard's end."""

    shard: int
    start: Data = b""
    end: Data | None = None
    reverse: bool = False
    limit: int | None = None
    cursor: bytes | None = None
    """Goes on from an earlier `Page.cursor` of the same range."""

    @classmethod
    def prefix(
        cls, shard: int, prefix: Data, *, reverse: bool = False, limit: int | None = None
    ) -> Self:
        """The keys that begin with `prefix`."""
        stem = encode(prefix).rstrip(b"\xff")
        end = stem[:-1] + bytes([stem[-1] + 1]) if stem else None
        return cls(shard, prefix, end, reverse, limit)

    def resume(self, cursor: bytes | None) -> Self:
        """The same scan, from a `Page.cursor` on."""
        return replace(self, cursor=cursor)


def read_message(read: Get | Scan) -> read_pb2.Read:
    if isinstance(read, Get):
        return read_pb2.Read(get=read_pb2.Get(shard=index(read.shard), key=encode(read.key)))
    scan = read_pb2.Scan(
        shard=index(read.shard),
        start=encode(read.start),
        end=encode_optional(read.end),
        reverse=read.reverse,
        limit=read.limit,
        cursor=read.cursor,
    )
    return read_pb2.Read(scan=scan)
