"""A place should refuse a block-level clone of its store that is on another disk, device and path,
also once that clone seeds a cluster of its own. With `control` the clone is a copy of the files.
Needs root.
"""

from isolation import isolate

isolate()

import os
import sys

from rig import TMP, Cluster, call, lines, mount, need, put, run, system, verdict, volume

os.environ["XDG_STATE_HOME"] = str(TMP / "state")
place, original, clone = TMP / "place", TMP / "original.img", TMP / "clone.img"
store = volume("data", "ext4", "600M", image=original) / "store"
run("apply", "--dir", store, "--shards", 8, stdin=lines([{"ops": [put(1, "first", "v")]}]))
run("backup", "--dir", store, "--to", place)
if "control" in sys.argv:
    copy = TMP / "copy"
    system("cp", "-a", store, copy)
else:
    system("fsfreeze", "--freeze", store.parent)
    system("cp", "--sparse=always", original, clone)
    system("fsfreeze", "--unfreeze", store.parent)
    copy = mount("staging", "-o", "loop", clone) / "store"
run("put", "--dir", copy, "--shard", 1, "test", "v")
need(call("backup", "--dir", copy, "--to", place).returncode, "the lone clone was not refused")

staging = Cluster(dirs=[copy, TMP / "n1", TMP / "n2"]).form()
run("put", "--addr", staging.addr, "--shard", 1, "test2", "v")
exits = [call("backup", "--dir", copy, "--to", place, "--allow-stale").returncode]
run("put", "--dir", store, "--shard", 1, "real", "v")
exits.append(call("backup", "--dir", store, "--to", place).returncode)
run("restore", "--from", place, "--dir", TMP / "restored")
keys = [entry["key"] for entry in run("dump", "--dir", TMP / "restored")[1:]]
verdict(
    keys == ["first", "real"],
    f"the clone's and the original's backups exit {exits}, and a restore has {keys}",
)
