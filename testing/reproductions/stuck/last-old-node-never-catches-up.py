"""Two nodes of a partition are upgraded, and the third is away for longer than their history. It should
then catch up, or get the spare. With `control` only one is upgraded. It needs SHARDROOT_PREVIOUS.
"""

import os
import sys
import time

from pools import Pool

import rig
from rig import TMP, call, free_addrs, lines, need, parse, run, spawn, stop, verdict, within

own = rig.use_previous_release()
old, pool = rig.BIN, Pool("--history", "2s", partitions=1, replicas=3).form()
rig.BIN, (spare,) = own, free_addrs(1)


def is_healthy() -> bool:
    return call("cluster", "status", *pool.at, "--check").returncode == 0


spawn("serve", "--cluster", pool.name, "--dir", TMP / "spare", "--listen", spare)
for n in (3, 4, 5, 0) if "control" in sys.argv else (3, 4, 5, 0, 1):
    run("cluster", "drain", pool.addrs[n], "--wait", "60s", *pool.at)
    stop(pool.children[n])
    pool.start(n)
need(within(60, is_healthy, 0.5), "the mixed cluster is not healthy")
pool.kill(2)
for _ in range(8):
    keys = ({"key": f"m/{n}", "value": os.urandom(300).hex()} for n in range(20000))
    run("load", *pool.at, "--group", "acme", "--overwrite", stdin=lines(keys))
    time.sleep(2)
rig.BIN = old
pool.start(2)
rig.BIN = own
rig.await_listening(pool.addrs[2])
run("cluster", "spare", "add", f"z2={spare}", *pool.at)
run("cluster", "auto", *pool.at, "--replace-after", "10s")
holds = within(50, is_healthy, 1)
problems = parse(call("cluster", "status", *pool.at).stdout)[0]["problems"]
verdict(
    holds,
    f"50 s after its return: {[it['message'][-130:] for it in problems if it['severity'] != 'warning']}",
)
