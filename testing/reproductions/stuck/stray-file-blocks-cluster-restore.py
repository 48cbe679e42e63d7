"""A stray file beside the partitions' places should not stop `cluster restore`. Its name is in
Latin-1, and the control's in ASCII.
"""

import os
import sys

from rig import TMP, Cluster, call, need, parse, run, verdict, within

every = TMP / "backups"
every.mkdir()
cluster = Cluster("--backup-to", every, "--backup-every", "1s").form()
run("put", "--addr", cluster.addr, "--shard", 0, "k", "v")


def plan():
    return call("cluster", "restore", "--from", every, "--dry-run")


need(within(30, lambda: [it.get("seq") for it in parse(plan().stdout)] == [1], 0.3), "no backup")
cluster.stop(*cluster.nodes)
(every / os.fsdecode(b"cafe.txt" if "control" in sys.argv else b"caf\xe9.txt")).touch()
done = plan()
verdict(done.returncode == 0, f"exit {done.returncode}: {done.stderr.replace(str(TMP), '')}")
