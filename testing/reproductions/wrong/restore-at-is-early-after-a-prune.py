"""`restore --at` should be early by at most a second or 2%, or else fail (restore.md), also
once a prune has removed an earlier epoch.

A store is restored to an old backup and takes its place over. TIME is from before that, when the
store had a later commit. With `control` nothing is pruned.
"""

import sys
import time

from rig import TMP, call, lines, put, run, verdict

store, place, second = TMP / "store", TMP / "place", TMP / "second"
run("apply", "--dir", store, "--shards", 8, stdin=lines([{"ops": [put(1, "k", "old")]}]))
run("backup", "--dir", store, "--to", place)
time.sleep(2)
run("put", "--dir", store, "--shard", 1, "k", "true at TIME")
time.sleep(8)
at = time.strftime("%Y-%m-%d %H:%M:%S", time.gmtime())
time.sleep(2)
run("put", "--dir", store, "--shard", 1, "k", "later")
run("backup", "--dir", store, "--to", place)

run("restore", "--from", place, "--dir", second, "--backup", 1)
run("backup", "--dir", second, "--to", place, "--take-over")
run("put", "--dir", second, "--shard", 1, "k", "new epoch")
run("backup", "--dir", second, "--to", place)
if "control" not in sys.argv:
    run("backup", "prune", "--from", place, "--keep", 2)

restore = call("restore", "--from", place, "--dir", TMP / "restored", "--at", at)
if restore.returncode != 0:
    verdict(True, f"it is refused: {restore.stderr}")
value = run("get", "--dir", TMP / "restored", "--shard", 1, "k")[0]["value"]
verdict(
    value == "true at TIME",
    f"restore --at exits 0 with k = {value!r}, and warns: {restore.stderr or 'nothing'}",
)
