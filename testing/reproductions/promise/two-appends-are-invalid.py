"""A commit should be taken unless the manual says why not.

Two `append`s to one prefix must write two keys in order, or else write nothing, by a rule that
cli.md states. Run it in the checkout. With `control` the two have different prefixes.
"""

import sys
from pathlib import Path

from rig import TMP, call, lines, parse, run, serve, verdict

second = "c/2/m/" if sys.argv[1:] == ["control"] else "c/1/m/"
node, addr = serve(TMP / "store", "--shards", 4)
ops = [
    {"op": "append", "shard": 1, "prefix": prefix, "value": value}
    for prefix, value in (("c/1/m/", "photo"), (second, "caption"))
]
[result] = parse(call("apply", "--addr", addr, stdin=lines([{"ops": ops}])).stdout)
values = [
    e["value"] for e in run("scan", "--addr", addr, "--shard", 1, "--prefix", "c/")[0]["entries"]
]
is_told = (
    "two appends to one prefix of a shard is invalid" in Path("docs/reference/cli.md").read_text()
)
is_refused = second == "c/1/m/" and result.get("error") == "invalid" and not values
verdict(
    values == ["photo", "caption"] or (is_refused and is_told),
    f"the commit gives {result}, and the shard has {values}",
)
