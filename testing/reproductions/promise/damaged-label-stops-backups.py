"""One wrong bit in a node's `label` should be repaired, or named by `verify` or `cluster status`.
It should not just stop that node's backups.

With `control` nothing is changed.
"""

import sys
import time

from rig import TMP, Cluster, call, need, run, verdict

cluster = Cluster("--scrub-period", "1s").form()
store = cluster.dirs[0]
run("put", "--addr", cluster.addr, "--shard", 1, "k", "v")
if sys.argv[1:] != ["control"]:
    with (store / "label").open("r+b") as label:
        byte = label.read(4)[3]
        label.seek(3)
        label.write(bytes([byte ^ 1]))
time.sleep(8)
backup, verify = (
    call("backup", "--dir", store, "--to", TMP / "place"),
    call("verify", "--dir", store),
)
need(backup.returncode == 0 or "label" in backup.stderr, backup.stderr)
is_named = verify.returncode == 1 or any("label" in problem for problem in cluster.problems())
verdict(
    backup.returncode == 0 or is_named,
    f"backup exits {backup.returncode} {backup.stderr.strip()!r}; verify exits {verify.returncode}; problems {cluster.problems()}",
)
