"""`force-recover` should not go on from a replaced machine, while a member that `--addr` names runs
and holds every commit.

C dies and is replaced by D. After a power cut C boots again, A and B do not, and D does. The
operator names all four. In the control C stays off.
"""

import os
import signal
import sys
import threading
import time

from rig import Cluster, call, lines, parse, put, run, verdict

A, B, C, D = range(4)
cluster = Cluster(spares=1).form()
addrs, everyone = cluster.addrs, ",".join(cluster.addrs)
run("put", "--addr", cluster.addr, "--shard", 0, "k", "v")
time.sleep(0.5)
cluster.kill(C)
run("cluster", "replace", "--addr", cluster.addr, addrs[C], addrs[D])
run(
    "apply",
    "--addr",
    addrs[D],
    stdin=lines({"ops": [put(1, f"later{n}", "v")]} for n in range(100)),
)
time.sleep(1)
for node in (A, B, D):
    cluster.kill(node)
cluster.start(*[D] if "control" in sys.argv else [C, D])
time.sleep(float(os.environ.get("WAIT", 3)))
force = ("cluster", "force-recover", "--partition", 0, "--addr", everyone, "--timeout", "10s")
print(sum(addrs[D] not in call(*force).stderr for _ in range(20)), "of 20 dry runs do not list D")
if "race" not in sys.argv:  # D answers 0.2 s after C, so that the outcome is steady
    cluster.children[D].send_signal(signal.SIGSTOP)
    threading.Timer(0.2, cluster.children[D].send_signal, [signal.SIGCONT]).start()
done = call(*force, "--accept-data-loss")
if done.returncode:
    verdict(True, f"it refuses: {done.stderr}")
leader = parse(done.stdout)[0]["leader"]
later = sum(it.get("key", "").startswith("later") for it in run("dump", "--addr", leader))
verdict(
    later == 100,
    f"it went on from {'ABCD'[addrs.index(leader)]}, and {later} of the 100 commits that D holds are left",
)
