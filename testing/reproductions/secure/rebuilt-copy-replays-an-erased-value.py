"""Once `--history` has passed an erasure, no copy may have the value, not even a rebuilt one."""

import base64
import os
import shutil
import sys
import time

from pools import Pool

from rig import TMP, call, lines, need, run, verdict, within

SECRET = base64.b64encode(os.urandom(30))


def holders():
    found = []
    for path in (it for folder in pool.dirs for it in folder.rglob("*")):
        try:
            found += [str(path.relative_to(TMP))] * (SECRET in path.read_bytes())
        except OSError:
            continue
    return found


pool = Pool("--history", "4s", partitions=1, replicas=3).form()
ops = [{"op": "put", "lane": "c", "key": "k", "value": SECRET.decode()}]
run("apply", *pool.at, "--group", "acme", stdin=lines([{"ops": ops}]))
run("erase", *pool.at, "--group", "acme")
if "early" not in sys.argv:
    need(within(30, lambda: not holders(), 0.5), "the value outlasts its history")
    time.sleep(10)

nodes = run("status", *pool.at, "--partition", 0)[0]["nodes"]
follower = pool.addrs.index(next(it["addr"] for it in nodes if it["role"] == "follower"))
pool.kill(follower)
if "control" not in sys.argv:
    shutil.rmtree(pool.dirs[follower])
pool.start(follower)
status = "cluster", "status", *pool.at, "--check"
need(within(30, lambda: call(*status).returncode == 0, 0.5), "it did not catch up")
within(25, lambda: not holders(), 1)
verdict(not holders(), f"after six times --history, the value is in {holders()}")
