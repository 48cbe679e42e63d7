"""`force-recover` refuses between two histories until it is given `--keep` (failures.md, "A partition has two histories").

A lagging node is forced on, gains a second voter, and both die. The two lost ones are mended, replace the
survivor, and save a commit. The survivor and its peer boot, and all stop and ask for `--keep`.
`force-recover` without `--keep` must refuse. With `control` the recovery gains no second voter.
"""

import sys
import time

from disputes import expect_stop, keep

from rig import Cluster, call, need, run, verdict, within

cluster = Cluster("--memory", "16MiB", spares=2).form()
addrs = cluster.addrs
force = "cluster", "force-recover", "--partition", 0, "--accept-data-loss", "--addr"
run("put", "--addr", cluster.addr, "--shard", 0, "first", "v")
time.sleep(0.5)
cluster.kill(0)
time.sleep(8)  # It becomes a learner.
cluster.kill(1)
cluster.kill(2)
cluster.start(0)
need(within(30, lambda: call(*force, addrs[0]).returncode == 0, 0.5), "no recovery")
if "control" not in sys.argv:
    run("cluster", "replace", addrs[2], addrs[3], "--addr", addrs[0])
time.sleep(1)
cluster.kill(0)
cluster.kill(3)
cluster.start(1, 2)
run("put", "--addr", ",".join(addrs[1:3]), "--shard", 0, "second", "v")
run("cluster", "replace", addrs[0], addrs[4], "--addr", addrs[1])
run("put", "--addr", ",".join(addrs[1:3]), "--shard", 0, "later", "confirmed")
cluster.start(0, 3)
expect_stop(addrs[1])
time.sleep(12)  # The maps meet.
done = call(*force, addrs[1], "--off=" + addrs[3])
if "nothing was changed" in done.stderr:
    keep(addrs[1])
else:
    need(done.returncode == 0, done.stderr)
answer = run("get", "--addr", ",".join(addrs), "--shard", 0, "later")[0]
verdict(answer["value"] == "confirmed", f"the recovery exits 0, and a read gives {answer}")
