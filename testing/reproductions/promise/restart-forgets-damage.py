"""Damage that a node has found should show in `cluster status` and `shardroot_damaged_shards` until
it is repaired.

A lone node finds a damaged table, and is restarted. The control leaves out the restart. The scrub
finds the damage again in time: its first pass starts within ten minutes, and reads 16 MiB/s from a
random shard, so about 17 hours later on 2 TB.
"""

import subprocess
import sys
import time
import urllib.request

from rig import TMP, call, fill, free_addrs, need, next_line, run, spawn, stop, verdict

control = sys.argv[1:] == ["control"]
addr, metrics = free_addrs(2)
store = TMP / "store"


def start() -> subprocess.Popen[bytes]:
    return spawn(
        "serve",
        "--cluster",
        "c",
        "--dir",
        store,
        "--listen",
        addr,
        "--metrics",
        metrics,
        stdout=subprocess.PIPE,
    )


def reports() -> tuple[int, float]:
    text = (
        urllib.request.build_opener(urllib.request.ProxyHandler({}))
        .open(f"http://{metrics}/metrics", timeout=5)
        .read()
        .decode()
    )
    [gauge] = [
        float(line.split()[-1])
        for line in text.splitlines()
        if line.startswith("shardroot_damaged_shards")
    ]
    return call("cluster", "status", "--addr", addr, "--check").returncode, gauge


node = start()
(TMP / "topology.toml").write_text(
    f'cluster = "c"\nreplicas = 1\nshards = 8\n[zones]\nz = ["{addr}"]\n'
)
run("cluster", "init", TMP / "topology.toml")
fill(addr, list(range(100)), 8)
run("compact", "--addr", addr)
with min((store / "tables").iterdir()).open("r+b") as table:
    table.seek(100)
    table.write(b"junk")
need(call("scan", "--addr", addr, "--shard", 0).returncode, "the scan did not meet the damage")
need(reports() == (1, 1), "the damage was not reported at all")
if not control:
    stop(node)
    need(next_line(start()), "the node did not start")
time.sleep(3)
check, gauge = reports()
need(call("scan", "--addr", addr, "--shard", 0).returncode, "the damage is gone")
verdict(
    check and gauge,
    f"with the table still damaged, `cluster status --check` exits {check} and shardroot_damaged_shards is {gauge:.0f}",
)
