"""Appends that fail must not hold up a client's other commits for long.

One chat has a key with the highest number, so each append to it is a conflict. `apply` sends 10,000
appends under 50 client names, and one in 100 goes to that chat. With `control` there is one name.
"""

import sys
import time

from rig import TMP, call, lines, need, parse, run, serve, verdict

names = 1 if "control" in sys.argv else 50
_, addr = serve(TMP / "store", "--shards", 8)
run("put", "--addr", addr, "--shard", 0, "full/" + "9" * 20, "x")
text = lines(
    {
        "id": {"client": f"api-{at % names}", "n": at + 1},
        "ops": [
            {"op": "append", "shard": 0, "prefix": "ok/" if at % 100 else "full/", "value": "v"}
        ],
    }
    for at in range(10_000)
)
began = time.monotonic()
results = parse(call("apply", "--addr", addr, stdin=text).stdout)
took = time.monotonic() - began
need(sum("seq" in it for it in results) == 9_900, "other commits failed too")
verdict(took < 5, f"9,900 commits beside 100 failed appends took {took:.1f} s")
