"""A partition that waits says why in `cluster status` (P69), and `shardroot_leader` is "1 if it takes
commits", on which the page for a partition that "takes no commits" rests (P373, P374).

Two of three nodes are lost, and a recovery is forced. The survivor then refuses every commit until a
second node votes. With `control` the recovery has `--one-copy`.
"""

import re
import sys
import time
import urllib.request

from rig import Cluster, call, free_addrs, need, run, verdict, within

cluster, [port] = Cluster("--memory", "32MiB"), free_addrs(1)
cluster.kill(0)
cluster.start(0, flags=("--metrics", port))
cluster.form()
at = ("--addr", cluster.addrs[0])
commit = ("put", *at, "--timeout", "8s", "--shard", 0, "k", "v")
run(*commit)
cluster.kill(1)
cluster.kill(2)
force = ("cluster", "force-recover", *at, "--partition", 0, "--accept-data-loss")
force += ("--off", ",".join(cluster.addrs[1:]), *["--one-copy"] * ("control" in sys.argv))
need(within(30, lambda: not call(*force).returncode, 1), "no recovery")
time.sleep(10)
takes = not call(*commit).returncode
[status] = run("cluster", "status", *at)
said = [
    it for it in status["problems"] if it["severity"] == "critical" or "commit" in it["message"]
]
metrics = urllib.request.urlopen(f"http://{port}/metrics", timeout=10).read().decode()
gauge = float(re.search(r"^shardroot_leader\S* (\S+)", metrics, re.MULTILINE)[1])
problems = [f"{it['severity']}: {it['message'][:24]}" for it in status["problems"]]
verdict(
    takes or (said and not gauge),
    f"it takes commits: {takes}; shardroot_leader is {gauge}; status has {problems}",
)
