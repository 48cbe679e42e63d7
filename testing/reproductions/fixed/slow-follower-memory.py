"""A follower with a slow disk should stay within --memory + 128 MiB, and so should the other two."""

import os
import subprocess
import time

from rig import Cluster, lines, need, next_line, peak_mib, put, spawn, verdict, within

LIMIT = 64 + 128
cluster = Cluster("--memory", "64MiB", shards=4096).form()
slow = (cluster.leader() + 1) % 3
cluster.kill(slow)
cluster.start(slow, flags=("--fsync-delay", "200ms"))
need(within(60, cluster.healthy, 0.5), "the slow follower did not rejoin")
value = os.urandom(4 << 20).hex()
client = spawn("apply", "--addr", cluster.addr, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
saved = 0
for n in range(100):  # one at a time
    client.stdin.write(lines([{"ops": [put(n % 64, "k", value)]}]).encode())
    client.stdin.flush()
    saved += "root" in (next_line(client) or {})
need(saved, "no commit was saved")
time.sleep(3)
peaks = [peak_mib(cluster.children[(slow + n) % 3]) for n in range(3)]
verdict(
    max(peaks) <= LIMIT,
    f"after {saved} commits of 8 MiB the slow follower peaks at {peaks[0]} MiB "
    f"and the others at {peaks[1]} and {peaks[2]}, against a limit of {LIMIT}",
)
