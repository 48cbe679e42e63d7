"""A token accepts only the loss that was explained (failures.md, "When something fails").

A node is down while another is replaced twice. The first replacement still runs. Then the two members die, and
the first boots. With `control` the replaced node has been stopped.
"""

import re
import sys
import time

from rig import Cluster, call, need, run, verdict

cluster = Cluster("--memory", "16MiB", spares=2).form()
addrs = cluster.addrs
run("put", "--addr", cluster.addr, "--shard", 0, "first", "v")
time.sleep(0.5)
cluster.kill(0)
time.sleep(8)
run("cluster", "replace", addrs[2], addrs[3], "--addr", addrs[1])
cluster.kill(2)
for _ in range(5):
    run("put", "--addr", addrs[1], "--shard", 0, "later", "confirmed")
run("cluster", "replace", addrs[3], addrs[4], "--addr", addrs[1])
time.sleep(1)
if "control" in sys.argv:
    cluster.kill(3)
cluster.kill(1)
cluster.kill(4)
cluster.start(0)
time.sleep(5)
force = "cluster", "force-recover", "--partition", 0, "--addr", f"{addrs[0]},{addrs[3]}"
said = call(*force).stderr
if "control" not in sys.argv and f"{addrs[3]} is at seq 6, but has been replaced" not in said:
    verdict(False, f"it does not say what the replaced node holds: {said}")
promised = int(re.search(r"at seq (\d+), LOSES", said)[1])
done = call(*force, re.search(r"--accept-data-loss=\w+", said)[0])
need(done.returncode == 0, done.stderr)
seq = int(re.search(r'"seq":(\d+)', done.stdout)[1])
answer = run("get", "--addr", addrs[0], "--shard", 0, "later")[0]
verdict(seq >= promised, f"it explained seq {promised}, and went on from {seq}: {answer}")
