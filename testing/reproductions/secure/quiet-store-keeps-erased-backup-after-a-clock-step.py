"""A backup by hand that has an erased value is pruned on time, also after the clock has stepped (backup.md, "Checking and pruning").

A lone node runs. A value is backed up, erased and purged. The clock steps by 3 s, once. A backup and a prune with
`--keep-within 8s` follow every 2 s, for 40 s. With `control` the clock does not step. With `busy` there are commits.
"""

import os
import sys
import time

from rig import TMP, call, run, serve, verdict

from harness.clock import Clock

clock = Clock(TMP)
os.environ.update(clock.environment)
store, place = TMP / "store", TMP / "place"
node, addr = serve(store, "--shards", 8)
backup = "backup", "--dir", store, "--to", place, "--skip-history"
run("put", "--addr", addr, "--shard", 0, "secret", "erase me")
time.sleep(1.5)
run(*backup)
run("delete", "--addr", addr, "--shard", 0, "secret")
run("compact", "--addr", addr, "--purge")
time.sleep(1.5)
run(*backup)
if "control" not in sys.argv:
    clock.shift(3)
began = time.monotonic()
while time.monotonic() - began < 40:
    if "busy" in sys.argv:
        run("put", "--addr", addr, "--shard", 1, "k", str(time.time()))
    time.sleep(2)
    run(*backup)
    kept = run("backup", "prune", "--from", place, "--keep-within", "8s")[0]["kept"]
    print(round(time.monotonic() - began), kept)
if call("restore", "--from", place, "--backup", 1, "--dir", TMP / "look").returncode:
    verdict(True, f"it keeps only {kept}")
value = run("get", "--dir", TMP / "look", "--shard", 0, "secret")[0]["value"]
verdict(False, f"five times --keep-within later, backup 1 still gives {value!r}")
