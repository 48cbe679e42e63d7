"""Bug 1901: an equal value "may be the same life, and a load must not postpone that".

A message has an hour to live. Its group is dumped, and 5 s later gets that dump with `--overwrite`. The message
is untouched in between, so its deadline must stand. With `control` the load has no `--overwrite`.
"""

import sys
import time

from pools import Pool

from rig import call, parse, run, verdict
from shardroot import Client, Commit

pool = Pool(partitions=1).form()
Client(pool.at[1]).group("acme").commit(Commit().put("c", "m", "secret", expire_after=3600))
deadline = time.monotonic() + 3600  # At the latest.
text = call("dump", *pool.at, "--group", "acme").stdout
time.sleep(5)
flags = [] if "control" in sys.argv else ["--overwrite"]
run("load", *pool.at, "--group", "acme", *flags, stdin=text)
asked, now = time.monotonic(), parse(call("dump", *pool.at, "--group", "acme").stdout)
left = min(int(it["expire_after"].removesuffix("ms")) for it in now if "expire_after" in it)
late = asked + left / 1000 - deadline
verdict(late < 2, f"the load moved the message's deadline by {late:.1f} s")
