"""cli.md: "A second load of the same dump with ages changes nothing". Here one group's dump is loaded twice
into another group. With `control` it is loaded once.
"""

import sys
import time

from pools import Pool

from rig import call, need, run, verdict
from shardroot import Client

pool = Pool(partitions=1).form()
source, target = ((*pool.at, "--group", name) for name in ("source", "target"))
run("put", *source, "--lane", "c/9", "m/1", "old")
time.sleep(2)
dump = call("dump", *source, "--ages").stdout
run("load", *target, stdin=dump)
with Client(pool.at[1]) as client:
    before = client.group("target").get("c/9", "m/1")
    need(before is not None, "the key was not loaded")
    if "control" not in sys.argv:
        run("load", *target, stdin=dump)
    after = client.group("target").get("c/9", "m/1")
verdict(
    after.version == before.version, f"its version went from {before.version} to {after.version}"
)
