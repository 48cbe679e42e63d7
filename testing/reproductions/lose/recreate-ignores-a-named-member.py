"""`add-partition --recreate` should refuse a backup that has less than a running member, without
--accept-data-loss, also if a replaced machine is among its seeds.

C dies and is replaced by D. After a power cut C and D boot, and A and B do not. The operator
restores a backup from before the swap, and names all four. In the control C stays off.
"""

import shutil
import signal
import sys
import threading
import time

from rig import TMP, Cluster, call, lines, need, put, run, verdict

A, B, C, D, NEW = range(5)
cluster = Cluster(spares=4).form()
addrs = cluster.addrs
run("put", "--addr", cluster.addr, "--shard", 0, "k", "v")
time.sleep(1)
run("backup", "--dir", cluster.dirs[A], "--to", TMP / "backups")
cluster.kill(C)
run("cluster", "replace", "--addr", cluster.addr, addrs[C], addrs[D])
run(
    "apply",
    "--addr",
    addrs[D],
    stdin=lines({"ops": [put(1, f"later{n}", "v")]} for n in range(100)),
)
time.sleep(5)  # a checkpoint
for node in (A, B, D, NEW):
    cluster.kill(node)
shutil.rmtree(cluster.dirs[NEW], ignore_errors=True)
run("restore", "--from", TMP / "backups", "--dir", cluster.dirs[NEW])
cluster.start(NEW, *[D] if "control" in sys.argv else [C, D])
time.sleep(3)
cluster.children[D].send_signal(
    signal.SIGSTOP
)  # D answers 0.2 s after C, so that the outcome is steady
threading.Timer(0.2, cluster.children[D].send_signal, [signal.SIGCONT]).start()
new = [f"z{n}={addrs[NEW + n]}" for n in range(3)]
done = call("cluster", "add-partition", "--recreate", 0, "--addr", ",".join(addrs[:4]), *new)
if done.returncode:
    need("still has" in done.stderr, done.stderr)
    verdict(True, f"it refuses: {done.stderr}")
later = sum(it.get("key", "").startswith("later") for it in run("dump", "--addr", addrs[NEW]))
verdict(
    later == 100,
    f"it exits 0 with no --accept-data-loss, and {later} of the 100 commits that D holds are left",
)
