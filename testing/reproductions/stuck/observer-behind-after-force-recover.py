"""After `cluster force-recover`, the survivor's observers should show each new returned root within
a second, or say stale.

The survivor lagged when the other two were lost, so it had heard of returned roots that it never
saved.
"""

import time

from rig import TMP, Cluster, call, kill, lines, need, parse, put, run, spawn, verdict, within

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
for number in range(3):
    receipt = run("put", "--addr", addr, "--shard", 1, "new", f"v{number}")[0]


def look():
    return (
        parse(call("get", "--dir", cluster.dirs[survivor], "--shard", 1, "new").stdout) or [{}]
    )[0]


within(15, lambda: look().get("seq") == receipt["seq"], 0.5)
seen = look()
verdict(
    seen.get("seq") == receipt["seq"],
    f"seq {receipt['seq']} was returned; 15 s later an observer has {seen}",
)
