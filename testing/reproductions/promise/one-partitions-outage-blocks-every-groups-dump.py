"""Partition 1 is lost, and recreated from its backup. A group has lived in partition 0 all along, whose
backups cover every moment. `dump --from --group --at` a time in that outage must give the group "as it
was at this time" (P249, P222). With `control` no partition is lost.
"""

import shutil
import sys
import time
from datetime import UTC, datetime

from pools import Pool

from rig import TMP, call, parse, run, verdict

place = TMP / "backups"
place.mkdir()
pool = Pool("--backup-to", place, "--backup-every", "1s").form()
own = ("--addr", pool.addrs[0], "--group", pool.group_in(0))
run("put", *own, "k", "earlier")
time.sleep(3)
if "control" not in sys.argv:
    pool.kill(1)
run("put", *own, "k", "then")
time.sleep(2.5)
then = datetime.now(UTC).strftime("%Y-%m-%d %H:%M:%S.%f")
time.sleep(2.5)
run("put", *own, "k", "later")
if "control" not in sys.argv:
    shutil.rmtree(pool.dirs[1])
    run("restore", "--from", place / "partition-1", "--dir", pool.dirs[1])
    pool.start(1)
    run("cluster", "add-partition", "--recreate", 1, f"z={pool.addrs[1]}", *own[:2])
time.sleep(5)

done = call("dump", "--from", place, *own[2:], "--at", then)
rows = parse(done.stdout)
values = [it["value"] for it in rows if "value" in it]
verdict(
    values == ["then"], f"it exits {done.returncode} with {values} {rows[-1].get('message', '')}"
)
