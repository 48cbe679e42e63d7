"""gateway.md: after a group's restore a repeat "applies again, but not those of its letters that had arrived".

A pool of SHARDROOT_PREVIOUS saves a keyed commit that debits one group, and credits another by letter. The whole
pool is upgraded. The sender is restored to before that commit, and the service replays it.
With `control` the commit is first sent after the upgrade.
"""

import json
import subprocess
import sys
import time
import urllib.error
import urllib.request

from pools import Pool

import rig
from rig import call, need, next_line, run, spawn, stop, verdict, within

new = rig.use_previous_release()
pool = Pool(partitions=1, replicas=3).form()
ann, bob = ((*pool.at, "--group", it) for it in ("ann", "bob"))


def upgrade():
    rig.BIN = new
    for n in reversed(range(len(pool.addrs))):
        stop(pool.children[n])
        pool.start(n)
        need(
            within(60, lambda: not call("cluster", "status", *pool.at, "--check").returncode),
            "unwell",
        )

    def levels():
        return {
            n["level"]
            for n in run("cluster", "status", *pool.at, "--all")[0]["partitions"][0]["nodes"]
        }

    need(within(60, lambda: levels() == {6}), "the level does not rise")


def pay():
    gateway = spawn("gateway", *pool.at, "--listen", "127.0.0.1:0", stdout=subprocess.PIPE)
    url = f"http://{next_line(gateway)['addr']}/v1/apply"

    def add(by):
        return [{"op": "add", "key": "n", "by": by}]

    body = json.dumps(
        {"group": "ann", "ops": add(-1), "send": [{"group": "bob", "ops": add(1)}]}
    ).encode()
    headers = {"Content-Type": "application/json", "Idempotency-Key": "k1"}
    try:
        return urllib.request.urlopen(urllib.request.Request(url, body, headers), timeout=60).status
    except urllib.error.HTTPError as error:
        return error.code


def value(group):
    return run("get", *group, "n")[0]["value"]


run("put", *ann, "n", "10")
if "control" in sys.argv:
    upgrade()
earlier = call("dump", *ann).stdout
need(pay() == 200 and within(10, lambda: value(bob) == "1"), "it was not paid")
if "control" not in sys.argv:
    upgrade()
run("erase", *ann)
run("load", *ann, "--overwrite", stdin=earlier)
status = pay()
time.sleep(3)
verdict(
    value(bob) == "1",
    f"the replay got {status}: ann has {value(ann)} of her 10, and bob {value(bob)}",
)
