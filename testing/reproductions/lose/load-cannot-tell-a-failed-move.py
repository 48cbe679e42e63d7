"""`load` should not exit with 0 when the keys have not been moved, since they are deleted at the
source next.

First it gets the output of a `dump` that lost its node, as in `dump | load`, where the shell
reports only the status of `load`. Then it gets a whole dump without its `--partition`, and so is
pointed at the partition that the dump came from.
"""

import subprocess

from rig import TMP, Cluster, call, fill, kill, need, run, serve, spawn, verdict

node, addr = serve(TMP / "source", "--shards", 8)
KEYS = 4000
fill(addr, list(range(KEYS)), 8)
dump = spawn("dump", "--addr", addr, "--ages", stdout=subprocess.PIPE)
text = dump.stdout.readline() + dump.stdout.readline()
kill(node)
text += dump.stdout.read()
need(dump.wait(60) != 0, "the dump was complete before its node was killed")
cut = call("load", "--dir", TMP / "target", "--create", "--shards", 8, stdin=text.decode())

cluster = Cluster(partitions=2).form()
run("put", "--addr", cluster.addr, "--partition", 0, "--shard", 1, "c/9/m/1", "hi")
whole = call("dump", "--addr", cluster.addr, "--partition", 0, "--shard", 1, "--prefix", "c/9/")
need(whole.returncode == 0, "dump failed")
onto_itself = call("load", "--addr", cluster.addr, stdin=whole.stdout)
verdict(
    cut.returncode != 0 and onto_itself.returncode != 0,
    f"load of a failed dump with {len(text.splitlines()) - 1} of {KEYS} keys exits {cut.returncode}; "
    f"load onto the dump's own partition exits {onto_itself.returncode}",
)
