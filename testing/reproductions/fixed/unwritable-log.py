"""A node whose standard error cannot be written should go on serving."""

import os
import subprocess

from rig import TMP, Cluster, call, next_line, run, spawn, verdict

with open("/dev/full", "wb") as full:  # as a log file on a full disk
    lone = spawn(
        "serve",
        "--dir",
        TMP / "lone",
        "--shards",
        8,
        "--listen",
        "127.0.0.1:0",
        stdout=subprocess.PIPE,
        stderr=full,
    )
ready = next_line(lone)
serves = ready and call("put", "--addr", ready["addr"], "--shard", 1, "a", "1").returncode == 0
first = "serves" if serves else "saves nothing" if ready else f"exits {lone.wait()} at start"

reader, writer = os.pipe()
cluster = Cluster(stderr=writer).form()
run("put", "--addr", cluster.addr, "--shard", 1, "a", "1")
leader = cluster.leader()
os.close(reader)  # the log collector has gone
cluster.kill(leader)  # an ordinary failover, which both survivors log
done = call("put", "--addr", cluster.addr, "--timeout", "8s", "--shard", 1, "a", "2")
ended = [
    child.returncode
    for n, child in cluster.children.items()
    if n != leader and child.poll() is not None
]
verdict(
    serves and not ended and done.returncode == 0,
    f"with its log on a full device a node {first}; with the log's reader gone, "
    f"a failover ends {len(ended)} of 2 survivors {ended} and put exits {done.returncode}",
)
