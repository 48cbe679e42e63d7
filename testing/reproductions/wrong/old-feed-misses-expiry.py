"""A feed client of 0.1.0 should get an error, or the deletes, when keys expire by a pattern. It
should not go on with them.

A mirror built from that feed keeps the expired messages for good. SHARDROOT_OLD names the binary of
release 0.1.0.
"""

import os
import subprocess

from rig import TMP, need, parse, run, serve, verdict, within

OLD = os.environ.get("SHARDROOT_OLD", "")
need(os.path.exists(OLD), "set SHARDROOT_OLD to the binary of 0.1.0")
node, addr = serve(TMP / "store", "--shards", 8)
run("put", "--addr", addr, "--shard", 1, "c/9/m/1", "hello")
run("retention", "set", "--addr", addr, "--keys", "c/*/m/", "--after", "2s")
need(
    within(
        30, lambda: run("get", "--addr", addr, "--shard", 1, "c/9/m/1")[0]["value"] is None, 0.5
    ),
    "the key did not expire",
)
run("put", "--addr", addr, "--shard", 1, "later", "v")
feed = subprocess.run(
    [OLD, "watch", "--addr", addr, "--from", "0", "--no-follow"],
    text=True,
    capture_output=True,
    timeout=60,
)
ops = [[op["op"] for op in line["ops"]] for line in parse(feed.stdout) if "ops" in line]
deletes = any(op.startswith("delete") for line in ops for op in line)
verdict(
    feed.returncode or deletes,
    f"the old watch exits with {feed.returncode}, and its commits have the operations {ops}",
)
