"""An `append` should get the number that format.md gives it.

One commit empties a moved conversation and appends to it. The deleted key still counts, so the
append goes after it, or is a conflict if no number is left. With `control` they are two commits,
with the same result.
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
    if number == 10**20 - 1:
        is_right = last.get("error") == "conflict" and keys == ([] if control else [key])
    else:
        is_right = keys == [f"{prefix}{number + 1:020}"]
    if not is_right:
        found.append(f"after deleting number {number}, the append gave {last} and left {keys}")
verdict(not found, "; ".join(found) or "each append took the number that format.md gives")
