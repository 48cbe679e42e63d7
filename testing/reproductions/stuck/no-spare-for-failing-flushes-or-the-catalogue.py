"""A spare replaces a follower whose flushes fail, and then a dead node of the catalogue, which has no zone.

It needs root, a mount namespace of its own, mkfs.ext4 and chattr.
"""

import base64
import os

from rig import (
    TMP,
    call,
    free_addrs,
    kill,
    lines,
    put,
    run,
    spawn,
    system,
    three_zones,
    topology,
    verdict,
    volume,
    within,
)

disk, addrs = volume("disk", "ext4", "1G"), free_addrs(9)
members, catalogue, spares = addrs[:3], addrs[3:6], addrs[6:]
nodes = [
    spawn("serve", "--cluster", "c", "--dir", disk / str(n), "--listen", addr, "--memory", "16MiB")
    for n, addr in enumerate(addrs)
]
zones, at = three_zones(members), ("--addr", ",".join(members))
settings = dict(cluster="c", replicas=3, shards=8, catalogue=catalogue)
(TMP / "topology.toml").write_text(topology(zones, [members], **settings))
run("cluster", "init", TMP / "topology.toml")
run("cluster", "spare", "add", *map("=".join, zip(zones, spares, strict=True)), *at)
run("cluster", "auto", "--replace-after", "2s", *at)


def status():
    return run("cluster", "status", "--all", *at)[0]


def is_gone(addr):
    return addr not in call("cluster", "status", "--all", *at).stdout


bad = next(it["addr"] for it in status()["partitions"][0]["nodes"] if it["role"] == "follower")
system("chattr", "+i", disk / str(addrs.index(bad)) / "tables")
value = base64.b64encode(os.urandom(48_000)).decode()
for turn in range(20):
    call("apply", *at, stdin=lines({"ops": [put(n % 8, f"{turn}/{n}", value)]} for n in range(30)))
if not within(90, lambda: is_gone(bad), 0.5):
    verdict(False, "the follower whose flushes fail is still a member")
kill(nodes[4])
verdict(within(90, lambda: is_gone(addrs[4]), 0.5), "a dead node of the catalogue wanted a spare")
