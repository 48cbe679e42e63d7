"""A commit that reuses an identity with other operations should be refused or applied, not given a
receipt and dropped.
"""

from rig import TMP, call, lines, need, parse, put, run, serve, verdict

node, addr = serve(TMP / "store", "--shards", 8)


def commit(key):
    return lines([{"id": {"client": "api-7", "n": 1}, "ops": [put(1, key, "v")]}])


first = run("apply", "--addr", addr, stdin=commit("first"))[0]
need(
    run("apply", "--addr", addr, stdin=commit("first"))[0] == first,
    "a true retry did not get its first receipt",
)
second = parse(call("apply", "--addr", addr, stdin=commit("second")).stdout)[0]
keys = [entry["key"] for entry in run("dump", "--addr", addr)[1:]]
answer = f"a receipt for seq {second['seq']}" if "root" in second else second["error"]
verdict(
    "first" in keys and ("root" in second) == ("second" in keys),
    f"the second commit got {answer}, and the keys are {keys}",
)
