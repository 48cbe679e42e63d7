"""In a store that 0.1.0 made, a different commit under a used identity should not get a receipt and
be dropped.

Any answer but a receipt counts as a fix. SHARDROOT_OLD names the binary of release 0.1.0.
"""

import os
import subprocess

from rig import TMP, Json, call, lines, need, parse, put, run, serve, verdict

OLD = os.environ.get("SHARDROOT_OLD", "")
need(os.path.exists(OLD), "set SHARDROOT_OLD to the binary of 0.1.0")
store = TMP / "store"


def commit(n: int, key: str) -> Json:
    return {"id": {"client": "api-7", "n": n}, "ops": [put(1, key, "v")]}


made = subprocess.run(
    [OLD, "apply", "--dir", store, "--create", "--shards", "8"],
    text=True,
    capture_output=True,
    input=lines(commit(n, f"before/{n}") for n in range(1, 101)),
)
need(made.returncode == 0, made.stderr)
node, addr = serve(store)
answers = parse(
    call(
        "apply", "--addr", addr, stdin=lines(commit(n, f"after/{n}") for n in range(1, 101))
    ).stdout
)
saved = sum("root" in answer for answer in answers)
stored = len(
    run("scan", "--addr", addr, "--shard", 1, "--prefix", "after/", "--limit", 1000)[0]["entries"]
)
verdict(saved == stored, f"{saved} new commits got a receipt, and {stored} are in the store")
