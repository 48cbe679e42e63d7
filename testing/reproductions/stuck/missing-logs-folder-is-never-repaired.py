"""A replica that has lost its `logs` folder should repair itself from a peer, as it does for any
lost file.

The folder is empty after a compaction, so a copy that skips empty folders drops it, as does a job
that tidies folders named `logs`. With `control` it is the `tables` folder that goes, with all the
data.
"""

import shutil
import sys

from rig import Cluster, call, lines, parse, put, run, verdict, within

cluster = Cluster().form()
run(
    "apply",
    "--addr",
    cluster.addr,
    stdin=lines({"ops": [put(n % 8, f"k{n}", "v")]} for n in range(100)),
)
run("compact", "--addr", cluster.addr, "--purge")
hurt = (cluster.leader() + 1) % 3
cluster.stop(hurt)
shutil.rmtree(cluster.dirs[hurt] / ("tables" if sys.argv[1:] == ["control"] else "logs"))
cluster.start(hurt)
within(5, cluster.healthy)
seq = run("put", "--addr", cluster.addr, "--shard", 1, "later", "v")[0]["seq"]


def has_it() -> bool:
    nodes = [
        node
        for status in parse(call("status", "--addr", cluster.addr).stdout)
        for node in status["nodes"]
    ]
    return all(node.get("seq") == seq for node in nodes) and cluster.healthy()


healed = within(30, has_it, 0.3)
verdict(healed, f"the copy has the next commit: {healed}; {cluster.problems()}")
