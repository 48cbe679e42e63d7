"""A partition is retired under scheduled backups. The cluster must then restore to a later time.
With `control` none is retired.
"""

import sys
import time

from pools import Pool

from rig import TMP, call, parse, run, verdict, within

place, is_control = TMP / "backups", "control" in sys.argv
place.mkdir()
schedule = ("--history", "4s", "--backup-to", place, "--backup-every", "1s")
pool = Pool(*schedule, partitions=2 if is_control else 3).form()
if not is_control:
    pool.retire(1)
run("put", *pool.at, "--group", "acme", "k", "then")
time.sleep(3)
then = time.strftime("%Y-%m-%d %H:%M:%S", time.gmtime())
time.sleep(2)
run("put", *pool.at, "--group", "acme", "k", "later")

drill = Pool(name="drill")
restore = ("cluster", "restore", "--from", place, drill.topology, "--at", then)
within(20, lambda: call(*restore, "--dry-run").returncode == 0, 0.5)
if (done := call(*restore)).returncode:
    verdict(False, done.stderr)
got = parse(call("get", *drill.at, "--group", "acme", "k").stdout)
verdict(got and got[0].get("value") == "then", f"it restored {got}")
