"""The repeat of a conflict applies nothing (P16, P21, P181).

A commit under an identity with no `born` conflicts, since its `add` meets no number. The node
restarts, and another caller writes both keys. With `control` there is no restart.
A caller that was told "unknown" may see its repeat saved, and must then get a receipt.
"""

import sys

from rig import TMP, call, kill, lines, need, parse, put, serve, verdict

node, addr = serve(TMP / "store", "--shards", 4)


def ask(request):
    return parse(call("apply", "--addr", addr, stdin=lines([request])).stdout)[0]


add = {"op": "add", "shard": 1, "key": "n", "by": 1}
commit = {"id": {"client": "c", "n": 1}, "ops": [add, put(1, "k", "earlier")]}
ask({"ops": [put(1, "n", "x")]})
told = ask(commit).get("error")
need(told in ("conflict", "unknown"), "its `add` did not fail")
if "control" not in sys.argv:
    kill(node)
    node, addr = serve(TMP / "store")
ask({"ops": [put(1, "n", "0"), put(1, "k", "later")]})
is_saved = "seq" in ask(commit)
value = ask({"get": {"shard": 1, "key": "k"}})["value"]
expected = "earlier" if told == "unknown" and is_saved else "later"
verdict(value == expected, f"the commit was told {told!r}, and the key holds {value!r}")
