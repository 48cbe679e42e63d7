"""`watch --prefix` shows "only operations that may change a key with this prefix", and "partitions on
either release work side by side" (P345).

This build's `watch` follows a node of 0.3.0 (SHARDROOT_0_3). To refuse is fine too. With `control`
the node is of this build.
"""

import os
import sys

import rig
from rig import TMP, call, lines, need, parse, put, run, serve, verdict

new = rig.BIN
rig.BIN = new if "control" in sys.argv else os.environ.get("SHARDROOT_0_3")
need(rig.BIN, "this needs the program of 0.3.0")
_, addr = serve(TMP / "store", "--shards", 8)
rig.BIN = new
run("apply", "--addr", addr, stdin=lines({"ops": [put(0, it, "v")]} for it in ("ann/1", "bob/1")))
done = call("watch", "--addr", addr, "--from", 0, "--prefix", "ann/", "--no-follow")
keys = [op["key"] for it in parse(done.stdout) for op in it.get("ops", [])]
verdict(keys == ["ann/1"] * (not done.returncode), f"it gave {keys}, and exit {done.returncode}")
