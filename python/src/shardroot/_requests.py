"""What a caller asks for. Wherever bytes go, text is taken as UTF-8.

Each field is checked as it is given, and kept in the form that `native/src/requests.rs` reads.
"""

from dataclasses import dataclass, field, replace
from operator import index
from typing import Self

Data = bytes | str
# A shard's number, or in a group a lane's name.
Place = int | Data
# A kind, a place, a key, and whatever else its kind needs.
Part = tuple[str, int | bytes | None, bytes, object]

# Thousands of years away in seconds, and long past in milliseconds. Taken as it is, such a time
# would make an expiry delete everything.
LATEST_TIME = 1e11


def encode(data: Data) -> bytes:
    if isinstance(data, str):
        return data.encode()
    if isinstance(data, bytes):
        return data
    raise TypeError(f"keys and values are bytes or text, not {type(data).__name__}")


def unsigned(number: int, what: str, bits: int = 32) -> int:
    if not 0 <= (number := index(number)) < 1 << bits:
        raise ValueError(f"there is no {what} {number}")
    return number


def place(shard: Place) -> int | bytes:
    # The usual case, at a quarter of the cost.
    if type(shard) is int and 0 <= shard < 65_536:
        return shard
    return encode(shard) if isinstance(shard, Data) else unsigned(shard, "shard")


def _optional(number: int | None, what: str) -> int | None:
    return None if number is None else unsigned(number, what, 64)


def time_micros(time: float) -> int:
    if time > LATEST_TIME:
        raise ValueError(f"{time} is not a time: give seconds since 1970, not milliseconds")
    return round(max(0, time) * 1e6)


def age_micros(seconds: float) -> int:
    if not 0 <= seconds <= LATEST_TIME:
        raise ValueError(f"{seconds} is not an age: give seconds, from 0 up")
    return round(seconds * 1e6)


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
    """See `Client.identity`. After a restart, an election or a move the commit is only looked up,
    so it is always safe to repeat. One with conditions or `skip_unchanged` needs it."""
    home: str | None = None
    """Where the commit was sent, if the client has said. Keep it with the rest."""


@dataclass(frozen=True)
class Appended:
    """Stands for the key that an append will get, in a later `put` of the same commit."""

    _ops: list[Part] = field(repr=False)
    _place: int
    _is_whole: bool = True

    @property
    def number(self) -> Self:
        """Stands for only that key's 20 digits."""
        return replace(self, _is_whole=False)

    def __str__(self) -> str:
        raise TypeError(
            "an appended key is not known yet, so it cannot be part of a string: give `put` a list "
            'of pieces, such as ["index/", appended.number]'
        )

    def __format__(self, spec: str) -> str:
        return str(self)


# A key or a value that is joined from these.
Pieces = Data | Appended | list[Data | Appended] | tuple[Data | Appended, ...]


class Commit:
    """Conditions and operations in one partition or one group, applied all or not at all.

    With `skip_unchanged`, puts of the same value and deletes of absent keys are dropped.
    """

    # Each is a receiver and its operations. Most commits have none, and so pay for no list.
    _letters: tuple[tuple[bytes, list[Part]], ...] = ()

    def __init__(self, *, skip_unchanged: bool = False) -> None:
        self._ops: list[Part] = []
        self._conditions: list[Part] = []
        self._skip_unchanged = skip_unchanged

    def put(
        self, shard: Place, key: Pieces, value: Pieces, *, expire_after: float | None = None
    ) -> Self:
        """Sets `key` to `value`. `expire_after` schedules a `delete` of it.

        Either may be a list of pieces, among which is a key that this commit has `appended`.
        """
        if not (isinstance(key, Data) and isinstance(value, Data)):
            after = None if expire_after is None else age_micros(expire_after)
            self._op("joined", shard, b"", (self._pieces(key), self._pieces(value)))
            return self if after is None else self._op("expiry", shard, b"", after)
        if expire_after is None:
            return self._op("put", shard, key, encode(value))
        timer = False, age_micros(expire_after)
        return self.put(shard, key, value)._op("delete_after", shard, key, timer)

    def delete(self, shard: Place, key: Data, *, after: float | None = None) -> Self:
        """Removes `key`.

        In a group it can do that `after` so many seconds, whatever is written to the key meanwhile.
        """
        if after is None:
            return self._op("delete", shard, key)
        return self._op("delete_after", shard, key, (False, age_micros(after)))

    def delete_range(
        self, shard: Place, start: Data, end: Data | None, *, before_seq: int | None = None
    ) -> Self:
        """Removes the keys from `start` up to but not including `end`, or to the shard's end.

        With `before_seq`, it removes only keys whose version is lower.
        """
        rest = encode_optional(end), _optional(before_seq, "seq")
        return self._op("delete_range", shard, start, rest)

    def delete_prefix(self, shard: Place, prefix: Data) -> Self:
        """Removes the keys that begin with `prefix`."""
        return self._op("delete_prefix", shard, prefix)

    def add(self, shard: Place, key: Data, by: int) -> Self:
        """Adds to a counter: a signed 64-bit number in decimal text, 0 when absent."""
        if not -(1 << 63) <= index(by) < 1 << 63:
            raise ValueError(f"{by} is not a signed 64-bit number")
        return self._op("add", shard, key, index(by))

    def append(
        self, shard: Place, prefix: Data, value: Data, *, expire_after: float | None = None
    ) -> Self:
        """Puts `value` under `prefix` and a number that sorts last there: see `appended_key`.

        `expire_after` schedules a `delete` of that key.
        """
        if expire_after is None:
            return self._op("append", shard, prefix, encode(value))
        timer = True, age_micros(expire_after)
        return self.append(shard, prefix, value)._op("delete_after", shard, prefix, timer)

    def appended(self) -> Appended:
        """Stands for the key of the latest `append`, as in `put(lane, ["by/", key], key)`."""
        for at in reversed(range(len(self._ops))):
            if self._ops[at][0] == "append":
                return Appended(self._ops, at)
        raise ValueError("this commit has no append yet")

    def set_retention(self, pattern: Data, seconds: float | None) -> Self:
        """Has the store expire keys that begin with `pattern` at that age. `None` stops that."""
        after = None if seconds is None else age_micros(seconds)
        self._ops.append(("set_retention", None, encode(pattern), after))
        return self

    def send(self, group: Data, letter: "Commit") -> Self:
        """Has the operations of `letter` apply in another group, once, soon after this is saved."""
        if letter._conditions or letter._letters or letter._skip_unchanged:
            raise ValueError("a letter has only operations")
        self._letters += ((encode(group), letter._ops.copy()),)
        return self

    def if_absent(self, shard: Place, key: Data) -> Self:
        """Requires that `key` has no value."""
        return self._if("absent", shard, key)

    def if_present(self, shard: Place, key: Data) -> Self:
        """Requires that `key` has a value."""
        return self._if("present", shard, key)

    def if_version(self, shard: Place, key: Data, version: int) -> Self:
        """Requires that `key` has a value, last written by commit `version`."""
        return self._if("version", shard, key, unsigned(version, "version", 64))

    def if_value(self, shard: Place, key: Data, value: Data) -> Self:
        """Requires that `key` has this value."""
        return self._if("value", shard, key, encode(value))

    def _pieces(self, pieces: Pieces) -> list[bytes | tuple[int, bool]]:
        each = pieces if isinstance(pieces, list | tuple) else [pieces]
        if any(isinstance(it, Appended) and it._ops is not self._ops for it in each):
            raise ValueError("that key is appended by another commit or letter")
        return [
            (it._place, it._is_whole) if isinstance(it, Appended) else encode(it) for it in each
        ]

    def _op(self, kind: str, shard: Place, key: Data, rest: object = None) -> Self:
        self._ops.append((kind, place(shard), encode(key), rest))
        return self

    def _if(self, kind: str, shard: Place, key: Data, rest: object = None) -> Self:
        self._conditions.append((kind, place(shard), encode(key), rest))
        return self


@dataclass(frozen=True)
class Get:
    """One key, as part of a read at one root."""

    shard: Place
    key: Data


@dataclass(frozen=True)
class Scan:
    """The keys from `start` up to but not including `end`, or to the shard's end."""

    shard: Place
    start: Data = b""
    end: Data | None = None
    reverse: bool = False
    limit: int | None = None
    cursor: bytes | None = None
    """Goes on from an earlier `Page.cursor` of the same range."""

    @classmethod
    def prefix(
        cls, shard: Place, prefix: Data, *, reverse: bool = False, limit: int | None = None
    ) -> Self:
        """The keys that begin with `prefix`."""
        stem = encode(prefix).rstrip(b"\xff")
        end = stem[:-1] + bytes([stem[-1] + 1]) if stem else None
        return cls(shard, prefix, end, reverse, limit)

    def resume(self, cursor: bytes | None) -> Self:
        """The same scan, from a `Page.cursor` on."""
        return replace(self, cursor=cursor)


def identity_fields(it: Identity | None) -> tuple[object, ...] | None:
    if it is None:
        return None
    number = unsigned(it.number, "number", 64)
    since, born = _optional(it.since, "seq"), _optional(it.born, "fence")
    return encode(it.client), number, since, born, it.home


def read_fields(read: Get | Scan) -> tuple[object, ...]:
    shard = place(read.shard)
    if isinstance(read, Get):
        return shard, encode(read.key)
    end, cursor = encode_optional(read.end), encode_optional(read.cursor)
    limit = _optional(read.limit, "limit")
    return shard, encode(read.start), end, bool(read.reverse), limit, cursor


def rest_of(scan: Scan, rest: tuple[bytes, bytes | None, int] | None) -> Scan | None:
    return rest and Scan(scan.shard, rest[0], rest[1], scan.reverse, rest[2])
