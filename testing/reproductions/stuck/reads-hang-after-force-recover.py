"""After `cluster force-recover`, the survivor should serve reads, also if it was behind its leader
when the other two were lost.
"""

import subprocess
import time

from rig import TMP, Cluster, call, kill, lines, need, put, run, spawn, verdict, within

cluster = Cluster().form()
survivor = (cluster.leader() + 1) % 3
lost = [n for n in range(3) if n != survivor]
cluster.stop(survivor)
cluster.start(survivor, flags=("--fsync-delay", "600ms"))  # a slow disk, so that it lags under load
need(within(60, cluster.healthy), "the slow node did not catch up")
run("put", "--addr", cluster.addr, "--shard", 1, "kept", "v")
time.sleep(1)

(TMP / "load").write_text(lines({"ops": [put(2, f"k{n}", "v")]} for n in range(100_000)))
load = spawn("apply", "--addr", cluster.addr, "--in-flight", 1, stdin=(TMP / "load").open())
time.sleep(4)
for node in lost:
    cluster.kill(node)
kill(load)
time.sleep(5)

addr = cluster.addrs[survivor]
run("cluster", "force-recover", "--partition", 0, "--addr", addr, "--accept-data-loss")
run("put", "--addr", addr, "--shard", 1, "new", "v")
reads: list[subprocess.CompletedProcess[str]] = []


def read():
    return (
        reads.append(call("get", "--addr", addr, "--timeout", "3s", "--shard", 1, "kept"))
        or reads[-1].returncode == 0
    )


served = within(20, read)
verdict(
    served,
    f"the survivor leads and saves commits; its reads {'work' if served else 'fail for 20 s: ' + reads[-1].stderr[-200:]}",
)
