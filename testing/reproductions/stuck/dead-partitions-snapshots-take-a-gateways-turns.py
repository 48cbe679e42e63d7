"""feeds.md: "A partition that is down holds up only its own groups".

200 callers start a feed with `snapshot` of a group in partition 1 through one gateway, and read promptly.
That partition is then killed. The snapshot of a group of one key in partition 0 must still come within 10 s.
With `control` the partition is killed before those callers come. With `pause` it is paused instead.
"""

import base64
import http.client
import os
import signal
import subprocess
import sys
import threading
import time
from contextlib import suppress

from pools import Pool

from rig import lines, need, next_line, run, spawn, verdict_now

FEEDS, MEMORY = int(os.environ.get("FEEDS", 200)), os.environ.get("MEMORY", "256MiB")
pool = Pool(partitions=2).form()
sound, doomed = pool.group_in(0), pool.group_in(1)
flags = (*pool.at, "--listen", "127.0.0.1:0", "--memory", MEMORY)
where = next_line(spawn("gateway", *flags, stdout=subprocess.PIPE))["addr"]


def put(key):
    return {"op": "put", "key": key, "value": base64.b64encode(os.urandom(3000)).decode()}


commits = ({"group": doomed, "ops": [put(f"{n}/{m}") for m in range(100)]} for n in range(50))
run("apply", *pool.at, stdin=lines(commits))
run("put", *pool.at, "--group", sound, "k", "v")


def snapshot(group):
    """Its last line."""
    last, link = b"nothing", http.client.HTTPConnection(where, timeout=60)
    with suppress(OSError, http.client.HTTPException):
        link.request("GET", f"/v1/watch?group={group}&snapshot&no_follow")
        answer = link.getresponse()
        while data := answer.read(1 << 20):
            last = (last + data)[-2000:]
    return last.splitlines()[-1].decode()


need("caught_up" in snapshot(sound) and "caught_up" in snapshot(doomed), "no snapshot comes")
if "control" in sys.argv:
    pool.kill(1)
for _ in range(FEEDS):
    threading.Thread(target=snapshot, args=(doomed,), daemon=True).start()
time.sleep(1)
if "control" not in sys.argv:
    pool.children[1].send_signal(signal.SIGSTOP if "pause" in sys.argv else signal.SIGKILL)
time.sleep(2)
began = time.monotonic()
last = snapshot(sound)
took = time.monotonic() - began
verdict_now(
    "caught_up" in last and took < 10,
    f"the sound group's snapshot took {took:.1f} s, and ended with {last}",
)
