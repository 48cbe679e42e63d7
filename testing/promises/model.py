"""A store as the manual describes it: every version of every key, and the roots of format.md."""

import re
from bisect import bisect_left, bisect_right, insort
from collections.abc import Iterator
from itertools import islice

from blake3 import blake3
from record import TAGS, Entry, Json

ZERO = bytes(32)
EVERY_SEQ = 2**64 - 1
MICROSECONDS = {"s": 10**6, "h": 3600 * 10**6}


def keyed(name: str, data: bytes) -> bytes:
    key = f"shardroot 1 {name}".encode().ljust(32, b"\0")
    return blake3(data, key=key).digest()


def varint(number: int) -> bytes:
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


def string(text: str) -> bytes:
    return varint(len(text.encode())) + text.encode()


def encode(op: Json) -> bytes:
    if op["op"] == "put":
        return b"\1" + string(op["key"]) + string(op["value"])
    if op["op"] == "delete":
        return b"\2" + string(op["key"])
    if op["op"] == "set_retention":  # The stories' ages are under a minute, or whole hours.
        age = op["after"] or "0s"
        return b"\6" + string(op["keys"]) + varint(int(age[:-1]) * MICROSECONDS[age[-1]])
    before = varint(op.get("before_seq", EVERY_SEQ))
    if op["op"] == "expire":
        return b"\5" + string(op["keys"]) + before
    if op.get("end") is None:
        return b"\4" + string(op["start"]) + before
    return b"\3" + string(op["start"]) + string(op["end"]) + before


def matches(pattern: str, key: str) -> bool:
    """As in retention.md, for patterns whose `*` stand between slashes."""
    return bool(re.match("[^/]*".join(map(re.escape, pattern.split("*"))), key))


def proven_root(proof: Json) -> str:
    """The global root that a shard's root and its path lead to."""
    top = bytes.fromhex(proof["shard_root"])
    for level, sibling in enumerate(map(bytes.fromhex, proof["path"])):
        top = keyed("node", sibling + top if proof["shard"] >> level & 1 else top + sibling)
    return keyed("global", proof["shards"].to_bytes(4, "little") + top).hex()


class Roots:
    """The hash tree, as a heap whose leaves are the shard roots."""

    def __init__(self, shards: int) -> None:
        self.shards = shards
        self.width = 1 << (shards - 1).bit_length()
        self.nodes = [ZERO] * (2 * self.width)
        self.dirty = {leaf // 2 for leaf in range(self.width, 2 * self.width)}

    def advance(self, seq: int, ops: list[Json]) -> None:
        for shard in {op["shard"] for op in ops}:
            part = keyed("ops", b"".join(encode(op) for op in ops if op["shard"] == shard))
            leaf = self.width + shard
            self.nodes[leaf] = keyed("chain", self.nodes[leaf] + seq.to_bytes(8, "little") + part)
            self.dirty.add(leaf // 2)

    def root(self) -> str:
        while level := self.dirty - {0}:
            for at in level:
                self.nodes[at] = keyed("node", self.nodes[2 * at] + self.nodes[2 * at + 1])
            self.dirty = {at // 2 for at in level}
        return keyed("global", self.shards.to_bytes(4, "little") + self.nodes[1]).hex()


class Model:
    """Takes commits in order, and answers reads as of any `seq`."""

    def __init__(self, shards: int) -> None:
        self.keys: list[list[str]] = [[] for _ in range(shards)]
        self.versions: dict[tuple[int, str], list[tuple[int, str | None]]] = {}
        self.applied: list[list[Json]] = [[]]
        self.raised = 0  # Appends whose number is above their `seq`.

    def get(self, shard: int, key: str, seq: int) -> Json:
        versions = self.versions.get((shard, key), [])
        at = bisect_right(versions, seq, key=lambda version: version[0])
        if at == 0 or versions[at - 1][1] is None:
            return {"value": None}
        return {"value": versions[at - 1][1], "version": versions[at - 1][0]}

    def span(self, scan: Json, seq: int) -> Iterator[Json]:
        keys = self.keys[scan["shard"]]
        end = len(keys) if scan.get("end") is None else bisect_left(keys, scan["end"])
        keys = keys[bisect_left(keys, scan.get("start", "")) : end]
        for key in reversed(keys) if scan.get("reverse") else keys:
            if (found := self.get(scan["shard"], key, seq))["value"] is not None:
                yield {"key": key, **found}

    def answers(self, read: Json, result: Json, seq: int) -> bool:
        """Whether `result` is right for this read at `seq`."""
        if "get" in read:
            return result == self.get(read["get"]["shard"], read["get"]["key"], seq)
        if "scan" in read:
            limit = read["scan"]["limit"]
            found = list(islice(self.span(read["scan"], seq), limit + 1))
            more = len(found) > limit
            return result["entries"] == found[:limit] and ("cursor" in result or not more)
        return len(read["reads"]) == len(result["results"]) and all(
            self.answers(*pair, seq) for pair in zip(read["reads"], result["results"], strict=True)
        )

    def allows(self, commit: Json, seq: int) -> bool:
        """Whether the commit's conditions hold at `seq`."""
        for condition in commit.get("if", []):
            found = self.get(condition["shard"], condition["key"], seq)
            found["absent"] = found["value"] is None
            if any(found.get(f) != condition[f] for f in condition.keys() - {"shard", "key"}):
                return False
        return True

    def contents(self, seq: int) -> Iterator[Entry]:
        for shard in range(len(self.keys)):
            for found in self.span({"shard": shard}, seq):
                yield shard, found["key"], found["value"]

    def apply(self, commit: Json) -> None:
        """Gives the commit the next `seq`, and notes its operations as the feed shows them."""
        seq = len(self.applied)
        self.applied.append([])
        for op in (self.resolve(op, seq) for op in commit["ops"]):
            shard = op["shard"]
            if op["op"] in ("delete_range", "expire"):
                for found in list(self.span(op, seq)):
                    old = found["version"] < op.get("before_seq", EVERY_SEQ)
                    if old and matches(op.get("keys", ""), found["key"]):
                        self.write(shard, found["key"], seq, None)
            elif op["op"] == "set_retention":
                pass
            elif commit.get("skip_unchanged") and (
                self.get(shard, op["key"], seq)["value"] == op.get("value")
            ):
                continue
            else:
                self.write(shard, op["key"], seq, op.get("value"))
            self.applied[seq].append(op)

    def resolve(self, op: Json, seq: int) -> Json:
        if op["op"] == "append":
            key, value = f"{op['prefix']}{self.next_number(op, seq):020}", op["value"]
        elif op["op"] == "add":
            key = op["key"]
            value = str(int(self.get(op["shard"], key, seq)["value"] or 0) + op["by"])
        else:
            return op
        return {"op": "put", "shard": op["shard"], "key": key, "value": value}

    def next_number(self, append: Json, seq: int) -> int:
        prefix = append["prefix"]
        if prefix == TAGS:  # Only appends write there, one in a commit.
            return seq
        keys = self.keys[append["shard"]]  # Deleted ones count too.
        start, end = (bisect_left(keys, bound) for bound in (prefix, f"{prefix}~"))
        number = max(seq, int(keys[end - 1].removeprefix(prefix)) + 1 if end > start else 0)
        self.raised += number > seq
        return number

    def write(self, shard: int, key: str, seq: int, value: str | None) -> None:
        if (shard, key) not in self.versions:
            insort(self.keys[shard], key)
        self.versions.setdefault((shard, key), []).append((seq, value))
