"""A commit's operations apply in order, so an `append` should be numbered by the keys that are
there after the operations before it.

One commit empties a moved conversation and appends to it. The key should then be the commit's
`seq`, as format.md says, and as it is when the delete and the append are two commits. With
`control` they are two commits.
"""

import sys

from rig import TMP, call, lines, parse, put, run, serve, verdict

control = sys.argv[1:] == ["control"]
node, addr = serve(TMP / "store", "--shards", 4)
found = []
for prefix, number in (("c/1/m/", 5000), ("c/2/m/", 10**20 - 1)):
    key = f"{prefix}{number:020}"
    run("apply", "--addr", addr, stdin=lines([{"ops": [put(1, key, "moved here")]}]))
    ops = [
        {"op": "delete", "shard": 1, "key": key},
        {"op": "append", "shard": 1, "prefix": prefix, "value": "new"},
    ]
    last = parse(
        call(
            "apply",
            "--addr",
            addr,
            stdin=lines([{"ops": [op]} for op in ops] if control else [{"ops": ops}]),
        ).stdout
    )[-1]
    keys = [
        e["key"]
        for e in run("scan", "--addr", addr, "--shard", 1, "--prefix", prefix)[0]["entries"]
    ]
    if "error" in last:
        found.append(f"after deleting number {number}, the append ends as {last['error']}")
    elif keys != [f"{prefix}{last['seq']:020}"]:
        found.append(
            f"after deleting number {number}, the append of seq {last['seq']} wrote {keys}"
        )
verdict(not found, "; ".join(found) or "each append took its commit's seq")
