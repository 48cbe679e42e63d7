"""`compact --purge` should succeed on a healthy partition that has no reader, also while the nodes
scrub.

A default scrub of 2 TB takes 35 hours and starts every 24, so it never ends. Here a small store and
a low `--scrub-rate` stand in for that. The purge is tried six times. The control turns the scrub
off.
"""

import sys
import time

from rig import Cluster, call, fill, parse, run, verdict

control = sys.argv[1:] == ["control"]
TRIES = 6
cluster = Cluster(
    "--scrub-period", "1s", "--scrub-rate", 0 if control else "1MiB", shards=64
).form()
fill(cluster.addr, list(range(3000)), 64)
run("compact", "--addr", cluster.addr)
time.sleep(5)
passed, named = 0, set()
for attempt in range(TRIES):
    run("put", "--addr", cluster.addr, "--shard", 17, "secret", f"value {attempt}")
    run("delete", "--addr", cluster.addr, "--shard", 17, "secret")
    purge = call("compact", "--addr", cluster.addr, "--purge", "--shard", 17)
    passed += purge.returncode == 0
    named |= {why for copy in parse(purge.stdout) for why in copy["held_by"]}
    time.sleep(1)
verdict(
    passed == TRIES,
    f"with no dump, backup or snapshot running, {passed} of {TRIES} purges exited 0. They named: {sorted(named)}",
)
