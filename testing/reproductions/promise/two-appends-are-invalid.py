"""A commit within the limits should be taken. Two `append`s to one prefix should write two keys in
order, since each goes after the highest.

No page of the manual and no .proto file forbids it, so saying so there would also do: then port
this script. With `control` the two appends have different prefixes.
"""

import sys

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
verdict(values == ["photo", "caption"], f"the commit gives {result}, and the shard has {values}")
