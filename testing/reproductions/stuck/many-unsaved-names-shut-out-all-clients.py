"""cli.md: "If you use very many client names, add `since` ... so that the store can forget them".

33,000 such callers fail an `add` on a quiet store, and each asks again, as it is told to. Another
client's ordinary put must then be saved, at least after a restart. With `control` there are 20,000.
"""

import sys

from rig import TMP, call, lines, need, parse, put, serve, stop, verdict


def ask(*requests):
    return parse(call("apply", "--addr", addr, "--timeout", "10s", stdin=lines(requests)).stdout)


node, addr = serve(TMP / "store")
own = {"n": 1, "since": ask({"ops": [put(0, "n", "x")]})[0]["seq"]}
ops = [{"op": "add", "shard": 0, "key": "n", "by": 1}]
names = range(20_000 if "control" in sys.argv else 33_000)
job = [{"id": own | {"client": f"request-{n}"}, "ops": ops} for n in names]
for _ in range(2):
    need(all("error" in it for it in ask(*job)), "one was saved")
told = ask({"ops": [put(0, "k", "v")]})
stop(node)
node, addr = serve(TMP / "store")
told += ask({"ops": [put(0, "k", "v")]})
errors = [it.get("error") for it in told]
verdict(errors == [None, None], f"puts before and after a restart gave {errors}: {told[-1]}")
