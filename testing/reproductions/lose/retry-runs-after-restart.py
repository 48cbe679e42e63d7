"""A commit that was answered under an identity should give that answer again and apply nothing,
also after a restart.

cli.md: "Sending the same commit again gives the first result and applies nothing. A different one
is `invalid`." Three clients each get an answer for a commit that changes nothing: a receipt
(`skip_unchanged`), a conflict, and a receipt again. Another writer then saves new values, and the
node is stopped and started. The first two send the same commit again, and the third a different one
under its used number. With `control` the node is not restarted. An `unknown` or `refused` counts as
a fix.
"""

import sys

from rig import TMP, Json, call, lines, need, parse, put, run, serve, stop, verdict

store = TMP / "store"
node, addr = serve(store, "--shards", 8)


def apply(*requests: Json) -> list[Json]:
    return parse(call("apply", "--addr", addr, stdin=lines(requests)).stdout)


born = run("status", "--addr", addr)[0]["fence"]
same = {
    "id": {"client": "ann", "n": 1, "born": born},
    "skip_unchanged": True,
    "ops": [put(1, "title", "old")],
}
claim = {
    "id": {"client": "bob", "n": 1},
    "ops": [{"op": "add", "shard": 1, "key": "owner", "by": 1}],
}
void = {
    "id": {"client": "cy", "n": 1},
    "if": [{"shard": 1, "key": "none", "absent": True}],
    "ops": [],
}
apply({"ops": [put(1, "title", "old"), put(1, "owner", "eve")]})
first = apply(same, claim, void)
need(
    ["seq" in it for it in first] == [True, False, True] and "not a counter" in first[1]["message"],
    f"the first answers were {first}",
)
[later] = apply({"ops": [put(1, "title", "new"), {"op": "delete", "shard": 1, "key": "owner"}]})
if sys.argv[1:] != ["control"]:
    stop(node)
    node, addr = serve(store)
again = apply(same, claim, {"id": void["id"], "ops": [put(1, "other", "v")]})
title, owner, other = (
    it["value"]
    for it in apply(*({"get": {"shard": 1, "key": key}} for key in ("title", "owner", "other")))
)
shown = [[it.get("seq", it.get("error")) for it in answers] for answers in (first, again)]
verdict(
    (title, owner, other) == ("new", None, None),
    f"first answers {shown[0]}, second {shown[1]}; seq {later['seq']} saved title=new and no owner, and now title={title}, owner={owner}, other={other}",
)
