"""After `cluster restore --take-over`, the places should refuse the old nodes and take the restored
cluster's backups, even if an old machine comes back at once.
"""

import subprocess
import time
from pathlib import Path

from rig import TMP, Json, call, free_addrs, kill, need, parse, run, spawn, verdict, within

PERIOD = 6
places = TMP / "places"
places.mkdir()
old_addr, new_addr, last_addr = free_addrs(3)


def start(name: str, addr: str) -> subprocess.Popen[bytes]:
    return spawn(
        "serve",
        "--cluster",
        "prod",
        "--dir",
        TMP / name,
        "--listen",
        addr,
        "--backup-to",
        places,
        "--backup-every",
        f"{PERIOD}s",
    )


def topology(addr: str) -> Path:
    file = TMP / "topology.toml"
    file.write_text(
        f'cluster = "prod"\nreplicas = 1\nshards = 8\n[zones]\nz = ["{addr}"]\n[[partition]]\nnodes = ["{addr}"]\n'
    )
    return file


def backups() -> list[Json]:
    return [
        b
        for b in parse(call("backup", "list", "--from", places / "partition-0").stdout)
        if b["state"] == "complete"
    ]


old = start("old", old_addr)
run("cluster", "init", topology(old_addr))
seq = run("put", "--addr", old_addr, "--shard", 1, "before", "v")[0]["seq"]
need(
    within(5 * PERIOD, lambda: any(b["seq"] == seq for b in backups())),
    "the first cluster made no backup",
)
time.sleep(4)  # until its checkpoint
kill(old)

new = start("new", new_addr)
run("cluster", "restore", "--from", places, topology(new_addr), "--take-over")
old = start("old", old_addr)  # its machine boots again, and nobody sends it anything
run("put", "--addr", new_addr, "--shard", 1, "after", "v")
time.sleep(5 * PERIOD)
kill(new)
kill(old)

start("last", last_addr)
run("cluster", "restore", "--from", places, topology(last_addr), "--take-over")
keys = [entry["key"] for entry in run("dump", "--addr", last_addr)[1:]]
verdict(
    "after" in keys,
    f"five periods after the restored cluster saved `after`, its backups restore to the keys {keys}",
)
