"""A client that has seen a commit must refuse a store that has lost it.

A lone node is put back from an older copy of its directory. A Python client and an `apply` are idle
for 6 s, in which each asks the node several times and is told its lower `seq`. Another client then
commits. In the control, both read before that commit too.
"""

import json
import shutil
import subprocess
import sys
import time
from contextlib import suppress

from rig import TMP, free_addrs, need, next_line, put, run, serve, spawn, stop, verdict
from shardroot import Client, Commit, Invalid

[addr] = free_addrs(1)
node, _ = serve(TMP / "store", "--shards", 8, listen=addr)
run("put", "--addr", addr, "--shard", 0, "k", "old")
stop(node)
shutil.copytree(TMP / "store", TMP / "copy")
node, _ = serve(TMP / "store", listen=addr)
python = Client(addr)
rust = spawn("apply", "--addr", addr, stdin=subprocess.PIPE, stdout=subprocess.PIPE)


def ask(request: dict) -> dict:
    rust.stdin.write(json.dumps(request).encode() + b"\n")
    rust.stdin.flush()
    return next_line(rust)


def read() -> dict[str, str]:
    """The value that each is given, unless it gets an error."""
    found = {"apply": ask({"get": {"shard": 0, "key": "k"}}).get("value")}
    with suppress(Invalid):
        found["Python"] = python.get(0, "k").value.decode()
    return {name: value for name, value in found.items() if value}


python.commit(Commit().put(0, "k", "new"))
need("seq" in ask({"ops": [put(0, "k", "new")]}), "apply did not commit")
stop(node)
shutil.rmtree(TMP / "store")
(TMP / "copy").rename(TMP / "store")
serve(TMP / "store", listen=addr)
time.sleep(6)
if "control" in sys.argv:
    need(not read(), "the plain rollback was not noticed")
for _ in range(2):
    run("put", "--addr", addr, "--shard", 1, "other", "x")
found = read()
verdict(not found, f"both had a receipt for 'new', and then read with no error: {found}")
