"""`add-partition --recreate 1` should refuse a store that is not partition 1's, unless given
`--renumber`.

It is seeded with a backup of partition 1 of another cluster. With SHARDROOT_OLD, it is also seeded
with the backup that 0.1.0 makes of this cluster's partition 0, which is running. The control seeds
it with this release's backup of that partition 0.
"""

import json
import os
import subprocess
import sys

from rig import BIN, TMP, call, cleanup, free_addrs, kill, need, run, spawn, verdict

control = sys.argv[1:] == ["control"]
OLD = os.environ.get("SHARDROOT_OLD", "")
addrs = free_addrs(12)


def using(binary: str, *args: object) -> subprocess.Popen[bytes]:
    child = subprocess.Popen(
        [binary, *map(str, args)], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
    )
    cleanup.callback(kill, child)
    return child


def cluster(name: str, binary: str) -> tuple[str, subprocess.Popen[bytes]]:
    """Two lone partitions, each with a key that names it and a backup. Gives an address, and partition 1's node."""
    own = [addrs.pop(), addrs.pop()]
    nodes = [
        using(binary, "serve", "--cluster", name, "--dir", TMP / f"{name}{p}", "--listen", own[p])
        for p in (0, 1)
    ]
    (TMP / "topology.toml").write_text(
        f'cluster = "{name}"\nreplicas = 1\nshards = 8\n[zones]\nz = {json.dumps(own)}\n'
        + "".join(f'[[partition]]\nnodes = ["{addr}"]\n' for addr in own)
    )
    need(using(binary, "cluster", "init", TMP / "topology.toml").wait() == 0, "init failed")
    for p in 0, 1:
        run("put", "--addr", own[0], "--partition", p, "--shard", 1, "owner", f"{name}/{p}")
        need(
            using(
                binary, "backup", "--dir", TMP / f"{name}{p}", "--to", TMP / f"backup-{name}{p}"
            ).wait()
            == 0,
            "backup failed",
        )
    return own[0], nodes[1]


def recreate(name: str, binary: str, backup: str) -> str | None:
    """Whose data partition 1 serves afterward, or None if the command refuses."""
    addr, lost = cluster(name, binary)
    kill(lost)
    new = addrs.pop()
    run("restore", "--from", TMP / backup, "--dir", TMP / f"{name}-new")
    spawn("serve", "--cluster", name, "--dir", TMP / f"{name}-new", "--listen", new)
    if call("cluster", "add-partition", "--recreate", 1, f"z={new}", "--addr", addr).returncode:
        return None
    return (
        f"{name}/1 serves "
        + run("get", "--addr", addr, "--partition", 1, "--shard", 1, "owner")[0]["value"]
    )


if control:
    found = [recreate("prod", BIN, "backup-prod0")]
else:
    cluster("staging", BIN)
    found = [recreate("prod", BIN, "backup-staging1")] + (
        [recreate("old", OLD, "backup-old0")] if OLD else []
    )
verdict(
    not any(found),
    f"recreated with no override from another partition's data: {[it for it in found if it]}",
)
