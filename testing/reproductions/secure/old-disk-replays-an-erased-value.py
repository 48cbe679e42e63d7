"""Once `--history` has passed an erasure, no copy may get the value back.

A follower starts on a copy of its disk from before the value was written. With `control` it keeps its disk.
"""

import base64
import os
import shutil
import sys
import time

from pools import Pool

from rig import TMP, call, need, run, verdict, within

SECRET = base64.b64encode(os.urandom(30))


def holders():
    found = []
    for path in (it for folder in pool.dirs for it in folder.rglob("*")):
        try:
            found += [str(path.relative_to(TMP))] * (SECRET in path.read_bytes())
        except OSError:
            continue
    return found


def rejoin():
    pool.start(follower)
    status = "cluster", "status", *pool.at, "--check"
    need(within(30, lambda: call(*status).returncode == 0, 0.5), "it did not catch up")


pool = Pool("--history", "4s", partitions=1, replicas=3).form()
run("put", *pool.at, "--group", "other", "k", "v")
nodes = run("status", *pool.at, "--partition", 0)[0]["nodes"]
follower = pool.addrs.index(next(it["addr"] for it in nodes if it["role"] == "follower"))
pool.kill(follower)
shutil.copytree(pool.dirs[follower], TMP / "old")
rejoin()

run("put", *pool.at, "--group", "acme", "k", SECRET.decode())
run("erase", *pool.at, "--group", "acme")
need(within(30, lambda: not holders(), 0.5), "the value outlasts its history")
time.sleep(10)

pool.kill(follower)
if "control" not in sys.argv:
    shutil.rmtree(pool.dirs[follower])
    shutil.copytree(TMP / "old", pool.dirs[follower])
rejoin()
time.sleep(24)
verdict(not holders(), f"after six times --history, the value is in {holders()}")
