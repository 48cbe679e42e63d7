"""A restore to a time has the commits that were returned before it, or is refused.

The node is killed just after that time. With `control` it is stopped cleanly.
"""

import sys
import time
from datetime import UTC, datetime

from rig import TMP, call, free_addrs, kill, parse, run, serve, stop, verdict

store, backups, (addr,) = TMP / "store", TMP / "backups", free_addrs(1)
node, _ = serve(store, "--shards", 4, "--memory", "32MiB", listen=addr)


def commit():
    return run("put", "--addr", addr, "--shard", 0, "k", "v")[0]["seq"]


commit()
time.sleep(1.5)
run("backup", "--dir", store, "--to", backups)
marks = []
for wait in 0.05, 0.2, 0.4, 0.6, 0.8:
    time.sleep(1.5)
    seq = commit()
    time.sleep(wait)
    marks.append((wait, seq, datetime.now(UTC).strftime("%Y-%m-%dT%H:%M:%S.%fZ")))
    (stop if "control" in sys.argv else kill)(node)
    node, _ = serve(store, "--memory", "32MiB", listen=addr)
    commit()
time.sleep(1.5)
run("backup", "--dir", store, "--to", backups)
lacking = []
for wait, seq, at in marks:
    done = call("restore", "--from", backups, "--dir", TMP / f"at{seq}", "--at", at)
    if done.returncode == 0 and parse(done.stdout)[-1]["seq"] < seq:
        lacking.append(wait)
verdict(not lacking, f"restores lacked commits that were returned {lacking} s before their time")
