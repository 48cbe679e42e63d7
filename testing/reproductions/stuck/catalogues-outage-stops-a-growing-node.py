"""In `add-replicas` the lone node keeps serving (P145), and needs no catalogue for that (P156).

The catalogue is down for 80 s, while two healthy new nodes copy from the first. No node of the
partition has a fault. With `control` the node does not grow.
"""

from isolation import isolate

isolate(network=True)

import os
import sys
import time

from pools import Pool

from rig import (
    TMP,
    await_listening,
    call,
    free_addrs,
    lines,
    need,
    run,
    spawn,
    system,
    verdict,
    within,
)


def are_fetching():
    return call("cluster", "status", *pool.at).stdout.count("it is fetching from") >= 2


system("ip", "link", "set", "lo", "up")
pool = Pool("--history", "1s", partitions=1).form()
puts = ({"op": "put", "key": f"k{n}", "value": os.urandom(50_000).hex()} for n in range(1300))
run("apply", *pool.at, stdin=lines({"group": "acme", "ops": [put]} for put in puts))
time.sleep(8)  # History expires, so the new nodes must fetch files.
if "control" not in sys.argv:
    new = dict(zip("xy", free_addrs(2), strict=True))
    for zone, addr in new.items():
        where = "--dir", TMP / zone, "--listen", addr
        spawn("serve", "--cluster", pool.name, *where, "--fetch-rate", "1MiB")
    await_listening(*new.values())
    spawn("cluster", "add-replicas", *pool.at, *map("=".join, new.items()))
    need(within(20, are_fetching, 0.5), "the new nodes do not fetch")
pool.kill(1, 2, 3)
time.sleep(80)
at = *pool.at, "--group", "acme", "--timeout", "3s"
put, get = call("put", *at, "k", "v").returncode, call("get", *at, "k").returncode
verdict(put == get == 0, f"a put exits {put}, a get {get}; both new nodes fetch: {are_fetching()}")
