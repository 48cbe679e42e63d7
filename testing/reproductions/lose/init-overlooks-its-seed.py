"""`cluster init` should not found a partition on an empty store while one of its nodes holds a
store that it cannot read.

A lone node's directory is to seed a partition, as the second of its nodes, but its old process
still runs. That is stopped, and `init` is run again. If it says to empty "the other's directory",
the script does so. The control stops the old process first.
"""

import re
import shutil
import sys

from rig import TMP, Cluster, call, lines, need, put, run, serve, stop, verdict

control = sys.argv[1:] == ["control"]
lone, addr = serve(TMP / "n1", "--shards", 8)
saved = len(
    run(
        "apply",
        "--addr",
        addr,
        stdin=lines({"ops": [put(n % 8, f"k{n}", "v")]} for n in range(100)),
    )
)
if control:
    stop(lone)
cluster = Cluster()
init = ["cluster", "init", TMP / "topology.toml", "--timeout", "5s"]
call(*init)
stop(lone)
done, story = call(*init), "init seeded the partition"
if advice := re.search(
    r"\S+ and (\S+) both hold a store.*empty the other's directory", done.stderr
):
    other = cluster.addrs.index(advice[1])
    is_blank = any(advice[1] in problem and "is blank" in problem for problem in cluster.problems())
    story = f"init said to empty node {other}, which had the only copy{' and which the status called blank' * is_blank}"
    cluster.stop(other)
    shutil.rmtree(cluster.dirs[other])
    cluster.start(other)
    done = call(*init[:-1], "30s")
need(done.returncode == 0, f"{story}, and then failed: {done.stderr}")
kept = len(run("dump", "--addr", cluster.addr)) - 1
verdict(kept == saved, f"{story}; it then exited 0, with {kept} of {saved} saved keys")
