"""After the manual's `add-partition`, `dump` and `load`, a moved conversation should be where the
manual's hash looks for it.

The cluster has 64 shards a partition. The new partition silently gets 4,096, and `load` takes the
keys with exit 0. A refusal by either command counts as a fix. The control gives `add-partition` the
`--shards` that the manual's command lacks.
"""

import sys
import zlib

from rig import Cluster, call, lines, need, run, verdict

control = sys.argv[1:] == ["control"]
cluster = Cluster(spares=3, shards=64).form()
nodes = [f"z{zone}={addr}" for zone, addr in enumerate(cluster.addrs[3:])]
if call(
    "cluster", "add-partition", *nodes, "--addr", cluster.addr, *["--shards", 64] * control
).returncode:
    verdict(not control, "add-partition refused")
old, new = (["--addr", cluster.addr, "--partition", number] for number in (0, 1))


def shard(target: list[object]) -> int:
    return zlib.crc32(b"ann+bob") % run("status", *target)[0]["shards"]


prefix = "c/ann+bob/m/"
run(
    "apply",
    *old,
    stdin=lines(
        [{"ops": [{"op": "append", "shard": shard(old), "prefix": prefix, "value": "hi"}]}] * 20
    ),
)
dump = call("dump", *old, "--shard", shard(old), "--prefix", "c/ann+bob/")
need(dump.returncode == 0, "the dump failed")
if call("load", *new, stdin=dump.stdout).returncode:
    verdict(not control, "load refused")
found = len(run("scan", *new, "--shard", shard(new), "--prefix", prefix)[0]["entries"])
counts = [run("status", *target)[0]["shards"] for target in (old, new)]
check = call("cluster", "status", "--addr", cluster.addr, "--check").returncode
verdict(
    found == 20,
    f"the partitions have {counts} shards, every command exited 0, the status check exits {check}, "
    f"and crc32 % shards finds {found} of 20 moved messages",
)
