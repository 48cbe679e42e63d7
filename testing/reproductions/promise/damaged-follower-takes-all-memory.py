"""A follower with a damaged log should stay within `--memory` plus 128 MiB (P58, P65).

One bit flips in a follower's log of shard 1 while it is stopped, and the third machine is down, so the
repair must wait. Then 400 MB are put to that shard. With `control` no bit flips.
"""

import base64
import os
import sys
import time

from rig import Cluster, call, lines, need, parse, peak_mib, put, run, verdict, within

cluster = Cluster("--memory", "32MiB").form()
pool = base64.b64encode(os.urandom(3 << 20)).decode()
run("put", "--addr", cluster.addr, "--shard", 1, "first", pool[:2000])
time.sleep(4)
leader = cluster.leader()
damaged, down = (leader + 1) % 3, (leader + 2) % 3
cluster.stop(damaged)
if "control" not in sys.argv:
    (log,) = (cluster.dirs[damaged] / "logs").glob("00001-*.log")
    data = bytearray(log.read_bytes())
    data[1000] ^= 1
    log.write_bytes(data)
cluster.start(damaged)
need(within(30, cluster.healthy), "the partition is not healthy")
cluster.kill(down)
time.sleep(7)
saved, began = 0, time.monotonic()
for turn in range(100):
    text = lines({"ops": [put(1, f"k{turn}/{n}", pool[n * 8000 :][:8000])]} for n in range(500))
    done = call("apply", "--addr", cluster.addrs[leader], "--in-flight", 64, stdin=text)
    saved += sum("seq" in answer for answer in parse(done.stdout))
    if time.monotonic() > began + 90:
        break
peak = peak_mib(cluster.children[damaged])
verdict(
    peak <= 160,
    f"the follower took {peak} MiB of 160, and the leader {peak_mib(cluster.children[leader])}, for "
    f"{saved} puts in {time.monotonic() - began:.0f} s: {cluster.problems()}",
)
