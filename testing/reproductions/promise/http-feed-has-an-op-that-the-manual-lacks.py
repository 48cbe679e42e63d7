"""Over HTTP, a feed's `op` is `put`, and "may also be `delete` or `delete_range`" (feeds.md, Q46).

So a reader that knows the manual's ops must hear that a retention rule has deleted a message. With
`control` a timer deletes it.
"""

import json
import subprocess
import sys
import urllib.request
from pathlib import Path

from pools import Pool

import rig
from rig import need, next_line, run, spawn, verdict, within

docs = Path(rig.__file__).parents[2] / "docs/building"
manual = (docs / "feeds.md").read_text() + (docs / "gateway.md").read_text()
pool = Pool(partitions=1).form()
gateway = spawn("gateway", *pool.at, "--listen", "127.0.0.1:0", stdout=subprocess.PIPE)
url = f"http://{next_line(gateway)['addr']}/v1/watch?group=acme&no_follow"


def feed(more):
    return [json.loads(it) for it in urllib.request.urlopen(url + more, timeout=60)]


acme, start = (*pool.at, "--group", "acme"), feed("")[-1]["cursor"]
if "control" in sys.argv:
    run("put", *acme, "--lane", "c/9", "m/1", "hi", "--expire-after", "1s")
else:
    run("put", *acme, "--lane", "c/9", "m/1", "hi")
    run("retention", "set", *acme, "--keys", "m/", "--after", "1s")


def is_gone():
    return run("get", *acme, "--lane", "c/9", "m/1")[0]["value"] is None


need(within(40, is_gone), "the message did not expire")

ops = [op for line in feed(f"&from={start}") for op in line.get("ops", [])]
need(len(ops) > 1, "the feed lacks the put or its end")
unnamed = [it for it in ops if f"`{it['op']}`" not in manual and f'"{it["op"]}"' not in manual]
verdict(not unnamed, f"ops that the manual does not name: {json.dumps(unnamed)}")
