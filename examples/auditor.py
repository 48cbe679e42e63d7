"""Recomputes a partition's global root from its change feed, and compares it with the node's.

The hashing follows "Roots" in `docs/reference/format.md`, and shares no code with the node. It
needs `pip install blake3`. The feed must reach back to the store's start, or to the last `--state`.
"""

import argparse
import json
import sys
from collections import defaultdict
from pathlib import Path

from blake3 import blake3

import shardroot
from shardroot import Backdate, Change, Client, Delete, DeleteRange, Expire, Put, SetRetention, Tls

ZERO = bytes(32)


def keyed(name: str, data: bytes) -> bytes:
    return blake3(data, key=f"shardroot 1 {name}".encode().ljust(32, b"\0")).digest()


def varint(number: int) -> bytes:
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


def string(data: bytes) -> bytes:
    return varint(len(data)) + data


def encode(op: Put | Delete | DeleteRange | Expire | SetRetention | Backdate) -> bytes:
    if isinstance(op, Put):
        return b"\1" + string(op.key) + string(op.value)
    if isinstance(op, Delete):
        return b"\2" + string(op.key)
    if isinstance(op, Expire):
        return b"\5" + string(op.pattern) + varint(op.before_seq)
    if isinstance(op, SetRetention):
        return b"\6" + string(op.pattern) + varint(op.after_micros or 0)
    if isinstance(op, Backdate):
        keys = string(op.first) + string(op.last)
        return b"\7" + keys + varint(op.of_shard) + varint(op.age_micros)
    before_seq = varint(2**64 - 1 if op.before_seq is None else op.before_seq)
    if op.end is None:
        return b"\4" + string(op.start) + before_seq
    return b"\3" + string(op.start) + string(op.end) + before_seq


def apply(roots: list[bytes], change: Change) -> None:
    by_shard: dict[int, list[bytes]] = defaultdict(list)
    for op in change.ops:
        by_shard[op.shard].append(encode(op))
    for shard, ops in by_shard.items():
        link = roots[shard] + change.seq.to_bytes(8, "little") + keyed("ops", b"".join(ops))
        roots[shard] = keyed("chain", link)


def global_root(roots: list[bytes]) -> bytes:
    level = roots + [ZERO] * ((1 << (len(roots) - 1).bit_length()) - len(roots))
    while len(level) > 1:
        level = [keyed("node", level[at] + level[at + 1]) for at in range(0, len(level), 2)]
    return keyed("global", len(roots).to_bytes(4, "little") + level[0])


def load(state: Path) -> tuple[int, list[bytes]]:
    try:
        saved = json.loads(state.read_bytes())
        return saved["seq"], [bytes.fromhex(root) for root in saved["roots"]]
    except (KeyError, TypeError, ValueError):
        sys.exit(f"error: {state} is not an auditor's state: give --state another file")


def audit(client: Client, state: Path | None) -> None:
    info = client.info()
    seq, roots = 0, [ZERO] * info.shards
    source = "its history"
    if state is not None and state.exists():
        seq, roots = load(state)
        source = f"if {state} is this partition's, its history"

    # The roots below show whether `seq` is of this history.
    feed = client.watch(f"{seq}@{info.origin}")
    changes = (change for batch in feed for change in batch.changes)
    while seq < info.head.seq:
        change, seq = next(changes), seq + 1
        if change.seq != seq:
            sys.exit(f"the feed gave commit {change.seq} in place of {seq}")
        apply(roots, change)
    if (seq, root := global_root(roots)) != (info.head.seq, info.head.root):
        claim = f"{info.head.root.hex()} at seq {info.head.seq}"
        sys.exit(f"the node claims {claim}, but {source} gives {root.hex()} at seq {seq}")

    print(json.dumps({"seq": seq, "root": root.hex()}))
    if state is not None:
        draft = state.with_name(state.name + ".draft")
        draft.write_text(json.dumps({"seq": seq, "roots": [root.hex() for root in roots]}))
        draft.replace(state)


def main() -> None:
    parser = argparse.ArgumentParser(description="Checks a node's root against its change feed.")
    parser.add_argument("--addr", required=True, help="any nodes, as HOST:PORT[,...]")
    parser.add_argument("--partition", type=int)
    parser.add_argument("--state", type=Path, help="keeps the shard roots from one run to the next")
    parser.add_argument("--tls", nargs=3, metavar=("CA", "CERT", "KEY"), help="PEM files")
    args = parser.parse_args()
    try:
        with Client(args.addr, partition=args.partition, tls=args.tls and Tls(*args.tls)) as client:
            audit(client, args.state)
    except (shardroot.Error, OSError, ValueError) as error:
        sys.exit(f"error: {error}")


if __name__ == "__main__":
    main()
