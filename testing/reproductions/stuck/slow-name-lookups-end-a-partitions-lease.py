"""A partition outlives the loss of one node, and stops only if the catalogue is away too.

One follower is down, the catalogue is up, and each name lookup takes three seconds, as when the first
name server is dead. Commits must go on for 100 s, and `cluster status` and a new client must then
find the nodes that are up. With `control` lookups are quick.
"""

import time

from named import CONTROL, NamedPool, slow_lookups

from rig import call, need, parse, verdict
from shardroot import Client, Commit, Error

pool = NamedPool(partitions=1).start().form()
acme = Client(pool.at[1], timeout=10).group("acme")
acme.commit(Commit().add("l", "n", 1))
follower = (pool.leader(0) + 1) % 3
time.sleep(3)
slow_lookups(not CONTROL)
pool.kill(follower)

began = time.monotonic()
while (passed := time.monotonic() - began) < 100:
    try:
        acme.commit(Commit().add("l", "n", 1))
    except Error as error:
        need(all(pool.children[n].poll() is None for n in (3, 4, 5)), "the catalogue has ended")
        verdict(False, f"commits stopped {passed:.0f} s after one follower did: {error}")
    time.sleep(0.5)

shown = parse(call("cluster", "status", *pool.at).stdout)
nodes = [node for it in shown for node in it["catalogue"] + it["partitions"][0]["nodes"]]
up = sum(node["role"] in ("leader", "follower") for node in nodes)
put = call("put", *pool.at, "--group", "acme", "--lane", "l", "k", "v")
verdict(
    up == 5 and put.returncode == 0,
    f"commits went on for 100 s, status shows {up} of 5 nodes up, and a put exits {put.returncode} {put.stderr}",
)
