"""Through an upgrade from 0.1.0 under load, each commit applies once. One that 0.1.0 saved and did
not answer may end as *unknown*, if the message names its `seq`.

A client of 0.1.0 sends adds to a partition of 0.1.0. The three nodes are killed at once, and
started with this release. With `control` they are started with 0.1.0 again. Name that binary in
SHARDROOT_OLD.
"""

import os
import re
import sys

import rig
from rig import BIN, TMP, Cluster, lines, need, parse, run, spawn, verdict, within

need(
    os.path.exists(os.environ.get("SHARDROOT_OLD", "")), "name the binary of 0.1.0 in SHARDROOT_OLD"
)
COUNT, rig.BIN = 100_000, os.environ["SHARDROOT_OLD"]
cluster = Cluster("--fsync-delay", "20ms").form()
(TMP / "in").write_text(lines([{"ops": [{"op": "add", "shard": 1, "key": "n", "by": 1}]}] * COUNT))
client = spawn(
    "apply", "--addr", cluster.addr, stdin=(TMP / "in").open(), stdout=(TMP / "out").open("w")
)
need(within(30, lambda: (TMP / "out").stat().st_size > 1_000_000, 0.007), "the load did not start")
for child in cluster.children.values():
    child.kill()
for n in cluster.nodes:
    cluster.kill(n)
need(client.poll() is None, "the load ended early")
if sys.argv[1:] != ["control"]:
    rig.BIN = BIN
cluster.start(*cluster.nodes)
client.wait(90)
answers = parse((TMP / "out").read_text())
unknown = [it["message"] for it in answers if it.get("error") == "unknown"]
seqs = [it["seq"] for it in answers if "seq" in it]
seqs += [int(seq) for it in unknown for seq in re.findall(r"as seq (\d+) under release", it)]
total = run("get", "--addr", cluster.addr, "--shard", 1, "n")[0]["value"]
verdict(
    int(total) == COUNT and sorted(seqs) == list(range(1, COUNT + 1)),
    f"{total} of {COUNT} adds were applied, {len(set(seqs))} have a seq, and {len(unknown)} are unknown",
)
