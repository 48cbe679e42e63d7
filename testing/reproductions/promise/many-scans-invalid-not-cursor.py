""" "Scans that together pass 32 MiB end early, with a cursor" (cli.md; limits.md).
They should not be invalid.

One request asks for the latest message of each of 100 conversations, and each of those has 700 kB.
With `control` it asks for 60.
"""

import sys

from rig import TMP, call, lines, parse, put, run, serve, verdict

_, addr = serve(TMP / "store", "--shards", 8)
run(
    "apply",
    "--addr",
    addr,
    stdin=lines({"ops": [put(n % 8, f"c/{n}/m/1", "x" * 700_000)]} for n in range(100)),
)
count = 60 if sys.argv[1:] == ["control"] else 100
scans = [
    {"scan": {"shard": n % 8, "prefix": f"c/{n}/m/", "reverse": True, "limit": 1}}
    for n in range(count)
]
[result] = parse(call("apply", "--addr", addr, stdin=lines([{"reads": scans}])).stdout)
pages = result.get("results", [])
verdict(
    len(pages) == count and all(page["entries"] or "cursor" in page for page in pages),
    f"{count} scans of one entry each gave {result if 'error' in result else f'{len(pages)} pages'}",
)
