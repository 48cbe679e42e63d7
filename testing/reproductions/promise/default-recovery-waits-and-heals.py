"""A recovery with neither `--off` nor `--one-copy` ends by itself, and keeps what its survivor had.

It takes no commit until a second node has a copy, so the survivor's loss then loses none.
"""

import shutil
import time

from rig import Cluster, call, need, run, settle_doubts, verdict, within

cluster = Cluster("--memory", "32MiB").form()
settle_doubts(cluster.addr)
survivor = cluster.leader()
lost = [n for n in range(3) if n != survivor]
at = "--addr", cluster.addr, "--shard", 1
run("put", *at, "before", "v")
for n in lost:
    cluster.kill(n)
    shutil.rmtree(cluster.dirs[n])
need(within(30, lambda: any("no leader" in it for it in cluster.problems())), "it still leads")
force = "cluster", "force-recover", "--partition", 0, "--addr", cluster.addr, "--accept-data-loss"
began = time.monotonic()
if (done := call(*force, "--off=")).returncode:
    has_catalogue = '"catalogue":[{' in call("cluster", "status", "--addr", cluster.addr).stdout
    verdict(not has_catalogue and "--off" in done.stderr, f"it is refused: {done.stderr}")
took = time.monotonic() - began
is_alone = not call("put", *at, "--timeout", "2s", "alone", "v").returncode
cluster.start(*lost)
need(within(60, cluster.healthy, 0.5), "the partition did not heal")
run("put", *at, "after", "v")
cluster.kill(survivor)
values = [run("get", *at, key)[0]["value"] for key in ("before", "after")]
verdict(
    not is_alone and values == ["v", "v"],
    f"it took {took:.0f} s; a commit had one copy: {is_alone}; the keys read {values}",
)
