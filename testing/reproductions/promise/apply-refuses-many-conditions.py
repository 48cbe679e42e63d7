"""The command line "waits instead" of being refused under overload (clients.md). So `apply` alone
on a node should save every valid line, also where each has many conditions. The node's syncs take
100 ms. With `control` each line has 100 conditions, not 300.
"""

import sys

from rig import TMP, call, lines, need, parse, put, serve, verdict

_, addr = serve(TMP / "store", "--shards", 8, "--fsync-delay", "100ms")
checks = [
    {"shard": 1, "key": f"b/{n}", "absent": True}
    for n in range(100 if sys.argv[1:] == ["control"] else 300)
]
results = parse(
    call(
        "apply",
        "--addr",
        addr,
        stdin=lines({"if": checks, "ops": [put(2, f"m/{n}", "hi")]} for n in range(8000)),
    ).stdout
)
need(len(results) == 8000, "some lines have no result")
failed = [result for result in results if "error" in result]
verdict(not failed, f"{len(failed)} of 8000 valid lines failed: {failed[:1]}")
