"""Damage shows in `status` and `shardroot_damaged_shards` "until it is repaired" (P271), so that
`ShardrootDamaged` pages for "damage that no peer has repaired" (P375).

A follower has a damaged table, and its disk refuses changes to `tables/`, so the repair keeps failing.
With `control` the disk is sound, and the repair ends. Needs root and `chattr`.
"""

import re
import sys
import time
import urllib.request

from rig import TMP, Cluster, call, fill, free_addrs, need, run, system, verdict, volume

disk, ports = volume("disk", "ext4", "1G"), free_addrs(3)
cluster = Cluster("--memory", "32MiB", "--scrub-period", "5s", dirs=[disk / it for it in "abc"])
for n, port in enumerate(ports):
    cluster.kill(n)
    cluster.start(n, flags=("--metrics", port))
fill(cluster.form().addr, list(range(100)), 8)
run("compact", "--addr", cluster.addr)
time.sleep(3)
n = (cluster.leader() + 1) % 3
tables = cluster.dirs[n] / "tables"
if "control" not in sys.argv:
    system("chattr", "+i", tables)
with (table := max(tables.glob("00000-*"))).open("r+b") as file:
    file.seek(100)
    file.write(b"junk")
time.sleep(25)
if not table.exists() or table.read_bytes()[100:104] != b"junk":
    verdict(True, "it was repaired")
need(not cluster.healthy(), "the damage was not found")
gauges = []
for _ in range(20):
    text = urllib.request.urlopen(f"http://{ports[n]}/metrics", timeout=10).read().decode()
    gauges.append(bool(re.search(r"^shardroot_damaged_shards\S* [1-9]", text, re.MULTILINE)))
    time.sleep(0.5)
said = call("status", "--addr", cluster.addr).stdout + str(cluster.problems())
verdict(
    all(gauges) and table.name in said,
    f"{sum(gauges)} of 20 scrapes show the damage. Either status names the file: "
    f"{table.name in said}. {cluster.problems()}".replace(str(TMP), ""),
)
