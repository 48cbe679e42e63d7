"""pool.md: "Once `--history` has passed, each purges its store and exits with 78".

A partition with three seconds of history is retired. No file of its nodes may then have a value that it held.
With `control` it has 15 seconds.
"""

import base64
import os
import sys

from pools import Pool

from rig import run, verdict

pool = Pool("--history", "15s" if "control" in sys.argv else "3s", replicas=3).form()
value = base64.b32encode(os.urandom(20))
run("put", *pool.at, "--group", pool.group_in(1), "k", value.decode())
pool.retire(1)
files = [it for n in pool.nodes(1) for it in pool.dirs[n].rglob("*") if it.is_file()]
left = [it.name for it in files if value in it.read_bytes()]
verdict(not left, f"the value is in {left}")
