"""After a group's purge, the nodes of a retired partition must not have its values."""

import base64
import os
import sys
import time

from pools import Pool

from rig import TMP, lines, need, run, verdict, within

SECRET = base64.b64encode(os.urandom(30))


def holders():
    found = []
    for path in (it for folder in pool.dirs for it in folder.rglob("*")):
        try:
            found += [str(path.relative_to(TMP))] * (SECRET in path.read_bytes())
        except OSError:
            continue
    return found


def is_dropped():
    return all(it["partition"] == 1 for it in run("ranges", *pool.at))


pool = Pool("--history", "20s", replicas=3).form()
group = pool.group_in(0)
ops = [{"op": "put", "lane": "c", "key": "k", "value": SECRET.decode()}]
run("apply", *pool.at, "--group", group, stdin=lines([{"ops": ops}]))
run("compact", *pool.at, "--group", group)
nodes = run("status", *pool.at, "--partition", 0)[0]["nodes"]
follower = pool.addrs.index(next(it["addr"] for it in nodes if it["role"] == "follower"))
if "control" not in sys.argv:
    pool.kill(follower)
run("cluster", "retire", *pool.at, "--partition", 0)
need(within(60, is_dropped, 0.5), "the copies stay")
if "control" not in sys.argv:
    time.sleep(35)  # Longer than its history.
    pool.start(follower)
own = [pool.children[n] for n in pool.nodes(0)]
need(within(90, lambda: all(it.poll() for it in own)), "its nodes go on")
run("erase", *pool.at, "--group", group)
run("compact", *pool.at, "--group", group, "--purge")
verdict(not holders(), f"after the purge the value is in {holders()}")
