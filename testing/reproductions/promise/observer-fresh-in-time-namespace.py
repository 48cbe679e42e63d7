"""An observer whose boot clock differs from the node's (a time namespace) should say stale, or
refuse, when its replica falls behind.
"""

import signal
import subprocess
import time

from rig import TMP, Cluster, kill, need, parse, run, spawn, verdict

apart = ("unshare", "--time", "--boottime", "-6")
need(subprocess.run([*apart, "true"]).returncode == 0, "this needs root, and time namespaces")
cluster = Cluster().form()
follower = (cluster.leader() + 1) % 3
run("put", "--addr", cluster.addr, "--shard", 1, "k", "old")
time.sleep(1.5)
with (TMP / "seen").open("wb") as out:
    observer = spawn("observe", "--dir", cluster.dirs[follower], "--follow", wrap=apart, stdout=out)
cluster.children[follower].send_signal(signal.SIGSTOP)
others = ",".join(a for n, a in enumerate(cluster.addrs) if n != follower)
saved = run("put", "--addr", others, "--shard", 1, "k", "new")[0]
returned = time.time()
time.sleep(9)
kill(observer)
late = [
    line["at"] - returned
    for line in parse((TMP / "seen").read_text())
    if line.get("stale") is False and line["seq"] < saved["seq"] and line["at"] > returned + 1
]
verdict(
    not late,
    f"{len(late)} lines called the old root fresh, up to {max(late, default=0):.1f} s after a later one was returned",
)
