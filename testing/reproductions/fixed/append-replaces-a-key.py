"""An append should never replace a key that is already there."""

from rig import TMP, call, lines, need, parse, put, run, serve, verdict

node, addr = serve(TMP / "store", "--shards", 8)
commits = [
    {"ops": [put(0, "m/00000000000000000002", "imported")]},
    {"ops": [{"op": "append", "shard": 0, "prefix": "m/", "value": "new"}]},
]  # it gets seq 2
results = parse(call("apply", "--addr", addr, stdin=lines(commits)).stdout)
saved = [
    commit["ops"][0]["value"]
    for commit, result in zip(commits, results, strict=True)
    if "root" in result
]
need(saved, f"neither commit was saved: {results}")
found = [entry["value"] for entry in run("dump", "--addr", addr)[1:]]
verdict(
    sorted(found) == saved,
    f"{len(found)} of {len(saved)} saved values are there: saved {saved}, found {found}",
)
