"""Known fault K8. A client is given one node, and saves a commit through it. That node dies at once.
A group in the other partition, which is healthy, must still be served (clients.md).

With `control` the node dies three seconds later. With `three` each partition has three copies.
"""

import sys
import time

from pools import Pool

from rig import need, run, verdict
from shardroot import Client, Commit, Error

pool = Pool(replicas=3 if "three" in sys.argv else 1).form()
near, far = pool.group_in(0, "n"), pool.group_in(1, "f")
run("put", *pool.at, "--group", far, "k", "v")
crew = run("cluster", "status", *pool.at, "--all")[0]["partitions"][0]["nodes"]
seed = next(it["addr"] for it in crew if it["role"] == "leader")
client = Client(seed, timeout=15)
client.group(near).commit(Commit().put("", "k", "v"))
time.sleep(3 * ("control" in sys.argv))
pool.kill(pool.addrs.index(seed))
need(run("get", *pool.at, "--group", far, "k")[0]["value"] == "v", "the other partition is down")
for attempt in range(2):
    try:
        verdict(client.group(far).get("", "k").value == b"v", "the healthy partition answers")
    except Error as error:
        last = error
verdict(False, f"a client that had saved a commit finds no healthy partition in 30 s: {last!r}")
