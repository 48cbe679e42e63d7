"""Only `compact` without `--shard` should be refused while a peer fetches (limits.md).

A follower comes back empty, and fetches slowly. `compact --shard 3` is run meanwhile. With `down`
that follower is just stopped. With `control` it is left alone.
"""

import base64
import json
import os
import shutil
import sys
import time

from rig import TMP, Cluster, call, need, parse, run, verdict, within


def holders():
    """The sound copies whose files of shard 3 still have the deleted value."""
    files = [
        it
        for n in sound
        for kind in ("logs", "tables")
        for it in (TMP / f"n{n}" / kind).glob("00003-*")
    ]
    return len({it.parts[-3] for it in files if SECRET.encode() in it.read_bytes()})


SECRET = base64.b64encode(os.urandom(30)).decode()
cluster = Cluster("--history", "1MiB").form()
ALL = cluster.addr
values = (base64.b64encode(os.urandom(12000)).decode() for _ in range(4000))
puts = (
    {"op": "put", "shard": n % 8, "key": f"k{n}", "value": value} for n, value in enumerate(values)
)
run("put", "--addr", ALL, "--shard", 3, "secret", SECRET)
run("apply", "--addr", ALL, stdin="".join(json.dumps({"ops": [put]}) + "\n" for put in puts))
run("compact", "--addr", ALL)
run("delete", "--addr", ALL, "--shard", 3, "secret")
time.sleep(3)
away = (cluster.leader() + 1) % 3
sound = [n for n in range(3) if n != away]
need(holders() == 2, "the deleted value has gone by itself")
if "control" not in sys.argv:
    cluster.kill(away)
    if "down" not in sys.argv:
        shutil.rmtree(TMP / f"n{away}")
        cluster.start(away, flags=["--fetch-rate", "1MiB"])
        need(
            within(20, lambda: "fetch" in call("cluster", "status", "--addr", ALL).stdout),
            "it does not fetch",
        )
tries = [call("compact", "--addr", ALL, "--shard", 3) for _ in range(5)]
time.sleep(3)
failed = [it.stderr for it in tries if it.returncode]
# The copy that is being fetched from keeps its old files for that peer, and must say so.
pinned = sum("pin" in " ".join(copy["held_by"]) for copy in parse(tries[-1].stdout))
verdict(
    not failed and holders() <= min(pinned, 1),
    f"{len(failed)} of 5 failed; {holders()} sound copies keep the value, and {pinned} name a pin",
)
