"""The retry of a commit should get its first result. That should also hold for a conflict, after a
later commit of its client and a restart.

With `control` the node is not restarted.
"""

import sys

from rig import TMP, call, kill, lines, need, parse, put, run, serve, verdict

node, addr = serve(TMP / "store", "--shards", 4)
run("put", "--addr", addr, "--shard", 1, "k", "taken")
first = {
    "id": {"client": "c", "n": 1, "born": run("status", "--addr", addr)[0]["fence"]},
    "if": [{"shard": 1, "key": "k", "value": "free"}],
    "ops": [put(1, "k", "mine")],
}
later = {"id": {"client": "c", "n": 2}, "ops": [put(1, "other", "v")]}
answer, receipt = parse(call("apply", "--addr", addr, stdin=lines([first, later])).stdout)
need(
    answer.get("error") == "conflict" and "root" in receipt, f"the answers were {answer}, {receipt}"
)
if "control" not in sys.argv:
    kill(node)
    node, addr = serve(TMP / "store")
(again,) = parse(call("apply", "--addr", addr, stdin=lines([first])).stdout)
need(again.get("error") in ("conflict", "refused"), f"the retry was answered {again}")
verdict(again["error"] == "conflict", f"the retry of a conflict was answered {again}")
