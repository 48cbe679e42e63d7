"""A retry of a client's latest commit should get its receipt after 21 s of the customer's traffic
from two other clients.

All three give their own identities, as the manual advises for staying exactly-once across a crash
of the caller.
"""

from rig import TMP, call, lines, parse, put, run, serve, verdict

node, addr = serve(TMP / "store", "--shards", 8)


def commit(name, n):
    return {"id": {"client": name, "n": n}, "ops": [put(1, name, "v")]}


first = run("apply", "--addr", addr, stdin=lines([commit("restarting", 1)]))[0]
for name in ("api-1", "api-2"):
    run("apply", "--addr", addr, stdin=lines(commit(name, n) for n in range(1, 262_500)))
retry = parse(call("apply", "--addr", addr, stdin=lines([commit("restarting", 1)])).stdout)[0]
verdict(retry == first, f"with three clients and 525,000 commits in all, the retry gets {retry}")
