"""A feed should go on through a failover while any copy still has its history. It should not say
that the history is gone because the node that now leads was lately rebuilt from an image. The
commits here are seconds old.
"""

import shutil

from rig import Cluster, call, lines, need, parse, put, run, verdict, within

cluster = Cluster().form()
COMMITS = 300_000  # enough that an empty node takes an image
run(
    "apply",
    "--addr",
    cluster.addr,
    stdin=lines({"ops": [put(n % 8, f"k{n % 99}", "v" * 100)]} for n in range(COMMITS)),
)
cursor = run("watch", "--addr", cluster.addr, "--from", COMMITS - 51, "--no-follow")[0]["cursor"]
run("compact", "--addr", cluster.addr)

rebuilt = (cluster.leader() + 1) % 3
cluster.kill(rebuilt)
shutil.rmtree(cluster.dirs[rebuilt])
cluster.start(rebuilt)
need(within(60, cluster.healthy), "the emptied node did not come back")
for _ in range(20):
    if (leader := cluster.leader()) == rebuilt:
        break
    cluster.stop(leader)
    cluster.start(leader)
    need(within(30, cluster.healthy), "a restart failed")
need(cluster.leader() == rebuilt, "the rebuilt node never led")
run("put", "--addr", cluster.addr, "--shard", 1, "k", "v")


def feed(*target):
    return call("watch", *target, "--from", cursor, "--no-follow")


copies = [len(parse(feed("--dir", cluster.dirs[n]).stdout)) for n in cluster.nodes if n != rebuilt]
need(min(copies) >= 50, f"the other copies lack the history too: {copies}")
done = feed("--addr", cluster.addr)
verdict(
    done.returncode == 0,
    f"two copies have {copies} commits after the cursor; through the cluster, watch exits "
    f"{done.returncode}: {done.stderr or len(parse(done.stdout))}",
)
