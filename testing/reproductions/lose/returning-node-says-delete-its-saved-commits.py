"""After a forced recovery, a lost node that returns says that it `holds saved commits` which the
others lack, so that the operator copies them out (P174). The manual's steps are: force a recovery,
then `replace` each lost node. A node that returns after both must not say only that its directory
is to be deleted, since that has the last copy of confirmed commits.

With `control`, the lost nodes return before they are replaced.
"""

import sys
import time

from rig import TMP, Cluster, call, lines, need, put, run, verdict, within

cluster = Cluster("--memory", "16MiB", spares=2).form()
addrs, at = cluster.addrs, ("--addr", cluster.addr)


def save(key: str) -> None:
    run("apply", *at, stdin=lines([{"ops": [put(0, key, "confirmed")]}]))


save("everywhere")
cluster.kill(2)
save("only-on-two")
time.sleep(3)  # Both record it as saved.
cluster.stop(0, 1)
cluster.start(2)
force = ("cluster", "force-recover", "--partition", 0, "--accept-data-loss", *at)
need(within(30, lambda: call(*force).returncode == 0, 0.5), "no recovery")
if "control" not in sys.argv:
    run("cluster", "replace", addrs[0], addrs[3], *at)
    run("cluster", "replace", addrs[1], addrs[4], *at)

log = TMP / "returned.log"
cluster.stderr = log.open("wb")
cluster.start(0)
warns = within(
    20, lambda: "saved commits that" in log.read_text() or "holds saved" in log.read_text()
)
[own] = [it for it in run("status", "--addr", addrs[0])[0]["nodes"] if it["addr"] == addrs[0]] or [
    {}
]
cluster.stop(0)
kept = call("get", "--dir", cluster.dirs[0], "--shard", 0, "only-on-two").stdout
need("confirmed" in kept, "the returning node does not have the commit")
served = call("get", "--addr", addrs[2], "--shard", 0, "only-on-two").stdout
need("confirmed" not in served, "the recovery kept the commit")
said = own.get("detail") or log.read_text().strip().split("\n")[-2][-150:]
verdict(warns, f"a node with a confirmed commit that the partition lacks says: {said}")
