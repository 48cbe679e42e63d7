"""A store that was upgraded and purged cannot show that it went on from its last backup. No message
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
restore = ("restore", "--from", place, "--dir", TMP / "restored")
said = [call("backup", "--dir", store, "--to", place).stderr, call(*restore).stderr]
run("backup", "--dir", store, "--to", place, "--take-over")
run(*restore)
value = run("get", "--dir", TMP / "restored", "--shard", 1, "k")[0]["value"]
verdict(all("no longer reaches" in it for it in said) and value == "third", f"{value} after {said}")
