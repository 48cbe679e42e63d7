"""A store that was upgraded and purged should go on in its place, with a warning. No message
should say that two copies have parted. It needs release 0.2.0 as SHARDROOT_RELEASED.
"""

import os

import rig
from rig import TMP, call, need, run, verdict

need("SHARDROOT_RELEASED" in os.environ, "set SHARDROOT_RELEASED")
store, place = TMP / "store", TMP / "place"
current, rig.BIN = rig.BIN, os.environ["SHARDROOT_RELEASED"]
run("put", "--dir", store, "--create", "--shard", 1, "k", "first")
run("backup", "--dir", store, "--to", place)
run("put", "--dir", store, "--shard", 1, "k", "second")
rig.BIN = current
run("put", "--dir", store, "--shard", 1, "k", "third")
run("compact", "--dir", store, "--purge")
said = call("backup", "--dir", store, "--to", place).stderr
run("restore", "--from", place, "--dir", TMP / "restored")
value = run("get", "--dir", TMP / "restored", "--shard", 1, "k")[0]["value"]
is_right = "no longer reaches" in said and "parted" not in said and value == "third"
verdict(is_right, f"{value} after {said}")
