"""A partition is retired under scheduled backups. `dump --from` must then give a group as it was at
a later time. With `control` none is retired.
"""

import sys
import time

from pools import Pool

from rig import TMP, call, parse, run, verdict, within

place = TMP / "backups"
place.mkdir()
pool = Pool("--history", "4s", "--backup-to", place, "--backup-every", "1s").form()
if "control" not in sys.argv:
    pool.retire(1)
run("put", *pool.at, "--group", "acme", "k", "then")
time.sleep(3)
then = time.strftime("%Y-%m-%d %H:%M:%S", time.gmtime())
time.sleep(2)
run("put", *pool.at, "--group", "acme", "k", "later")

dump = ("dump", "--from", place, "--group", "acme", "--at", then)
within(20, lambda: call(*dump).returncode == 0, 0.5)
done = call(*dump)
values = [it.get("value") for it in parse(done.stdout)[1:]]
verdict(values == ["then"], f"it gave {values} {done.stderr}")
