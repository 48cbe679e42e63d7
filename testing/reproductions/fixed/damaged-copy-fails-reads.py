"""With one node down and a flipped bit in the tables of another, reads should use the third, and
status should name the damage.
"""

import os
import time

from rig import Cluster, call, lines, need, parse, put, run, verdict, within

cluster = Cluster("--memory", "64MiB").form()
run(
    "apply",
    "--addr",
    cluster.addr,
    stdin=lines({"ops": [put(s, f"k{n:04}", "v" * 20)]} for s in range(8) for n in range(50)),
)
run("compact", "--addr", cluster.addr)
time.sleep(2)
victim = cluster.leader()
cluster.kill((victim + 1) % 3)
time.sleep(6)
tables = list(cluster.dirs[victim].glob("tables/*.table"))
need(tables, "there is no table to damage")
for file in tables:
    with file.open("r+b") as table:
        os.pwrite(table.fileno(), bytes([os.pread(table.fileno(), 1, 40)[0] ^ 4]), 40)


def reads(shard, *flags):
    done = call("get", "--addr", cluster.addr, "--timeout", "5s", *flags, "--shard", shard, "k0001")
    return done.returncode == 0 and parse(done.stdout)[0]["value"] == "v" * 20


within(15, lambda: reads(7))  # the damage is now known
time.sleep(10)
plain = sum(not reads(shard) for shard in range(8))
spread = sum(not reads(shard, "--follower-reads") for shard in list(range(8)) * 3)
named = any("damage" in problem for problem in cluster.problems())
repaired = call("verify", "--dir", cluster.dirs[victim]).returncode == 0
verdict(
    not plain and not spread and (named or repaired),
    f"10 s after the damage was found, {plain} of 8 plain reads and {spread} of 24 follower reads fail, "
    f"and {'it is repaired' if repaired else 'cluster status names it' if named else 'cluster status does not name it'}",
)
