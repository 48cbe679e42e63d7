"""`watch --from CURSOR` should refuse another store, as feeds.md says and as `--dir` does. Here
two stores have each saved one commit, so they are at the same `seq`. With `control` the second has
saved two.
"""

import sys

from rig import TMP, call, run, serve, verdict

(_, first), (_, second) = serve(TMP / "first", "--shards", 8), serve(TMP / "second", "--shards", 8)
for addr in [first, second] + [second] * (sys.argv[1:] == ["control"]):
    run("put", "--addr", addr, "--shard", 0, "k", addr)
cursor = run("dump", "--addr", first, "--cursor")[0]["cursor"]
local, remote = (
    call("watch", *target, "--from", cursor, "--no-follow")
    for target in (("--dir", TMP / "second"), ("--addr", second))
)
verdict(
    remote.returncode == 1,
    f"with another store's cursor, --dir exited {local.returncode} and --addr exited {remote.returncode}",
)
