"""With `--one-copy` a sole survivor commits at once (failures.md).

A recovery begins its wait for leases. The operator runs it again with `--off` and `--one-copy`.
With `control` the first run has `--one-copy` too. With `ended` the recovery is over by then.
"""

import sys
import time

from rig import Cluster, call, kill, need, run, settle_doubts, spawn, verdict

cluster = Cluster("--memory", "32MiB").form()
settle_doubts(cluster.addr)
*lost, survivor = cluster.addrs
run("put", "--addr", cluster.addr, "--shard", 1, "k", "before")
time.sleep(3)
cluster.kill(0)
cluster.kill(1)
time.sleep(2)
force = "cluster", "force-recover", "--partition", 0, "--addr", survivor, "--accept-data-loss"
first = spawn(*force, "--off=", *["--one-copy"] * ("control" in sys.argv))
time.sleep(10)
need(first.poll() is None, "the recovery does not wait")
kill(first)
if "ended" in sys.argv:
    run(*force, f"--off={','.join(lost)}")
    early = call("put", "--addr", survivor, "--timeout", "2s", "--shard", 1, "k", "early")
    need(early.returncode != 0, "it commits with one copy already")
run(*force, f"--off={','.join(lost)}", "--one-copy")
done = call("put", "--addr", survivor, "--timeout", "8s", "--shard", 1, "k", "after")
verdict(not done.returncode, f"--one-copy exited 0; a put exits {done.returncode}: {done.stderr}")
