"""A second load of the same dump should change nothing, as `dump-load` of testing/promises demands.

With `control` there is no second load.
"""

import sys

from rig import TMP, call, lines, put, run, serve, verdict

run("apply", "--dir", TMP / "from", "--shards", 8, stdin=lines([{"ops": [put(1, "c/k", "v")]}]))
dump = call("dump", "--dir", TMP / "from", "--shard", 1).stdout
_, addr = serve(TMP / "to", "--shards", 8)
run("load", "--addr", addr, stdin=dump)
before = run("dump", "--addr", addr), run("get", "--addr", addr, "--shard", 1, "c/k")[0]["version"]
if sys.argv[1:] != ["control"]:
    run("load", "--addr", addr, stdin=dump)
after = run("dump", "--addr", addr), run("get", "--addr", addr, "--shard", 1, "c/k")[0]["version"]
verdict(
    before == after,
    f"seq {before[0][0]['seq']} then {after[0][0]['seq']}, version {before[1]} then {after[1]}; "
    f"same keys and values: {before[0][1:] == after[0][1:]}",
)
