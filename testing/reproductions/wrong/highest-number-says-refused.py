"""A retry of a saved commit should get its receipt or `unknown`, and never `refused`, whatever its
number.

The commit's number is 2^64-1. Three other clients then save 540,000 commits, so that the store
drops its receipt. With `control` the number is one less.
"""

import sys

from rig import TMP, call, lines, parse, put, run, verdict

store = TMP / "store"
number = 2**64 - 1 - (sys.argv[1:] == ["control"])
commit = lines(
    [
        {
            "id": {"client": "ann", "n": number},
            "ops": [{"op": "add", "shard": 0, "key": "paid", "by": 1}],
        }
    ]
)
[first] = run("apply", "--dir", store, "--shards", 4, stdin=commit)
run(
    "apply",
    "--dir",
    store,
    stdin=lines(
        {"id": {"client": f"api-{n % 3}", "n": n}, "ops": [put(1, "k", "v")]}
        for n in range(540_000)
    ),
)
[again] = parse(call("apply", "--dir", store, stdin=commit).stdout)
[paid] = run("get", "--dir", store, "--shard", 0, "paid")
verdict(
    again == first or again.get("error") == "unknown",
    f"it was saved as seq {first['seq']} and paid={paid['value']}; its retry gives {again}",
)
