"""Known fault K38. A disappearing message must not be read after its deadline (timers.md).

The link to the standbys is slow. A burst of commits has a message of two seconds in its middle. A
reader in the standby region, with `--max-stale 1m`, asks for it from one second after its deadline on.
It may wait, or hear that the key is absent. With `control` the link is fast.
"""

from isolation import isolate

isolate(network=True)

import os
import subprocess
import sys
import time

from rig import TMP, await_listening, lines, need, next_line, run, spawn, system, verdict, within
from shardroot import Client, Commit

from harness.launch import topology

ZONES = ["a", "b", "c", "a", "wa", "third", "wa", "wb", "wc"]
ADDRS = [f"127.0.1.{n + 1}:7400" for n in range(len(ZONES))]
HOME, WEST, READER, POOL = 61000, 61001, 61002, ("--addr", ADDRS[0])


def zones(nodes: range) -> dict[str, list[str]]:
    return {ZONES[it]: [ADDRS[n] for n in nodes if ZONES[n] == ZONES[it]] for it in nodes}


def hosts(addrs: list[str]) -> str:
    return "{ " + ",".join(it.split(":")[0] for it in addrs) + " }"


def get(key: str) -> dict:
    reader.stdin.write(lines([{"group": "acme", "get": {"key": key}}]).encode())
    reader.stdin.flush()
    return next_line(reader) or {}


def burst(name: str) -> None:
    for n in range(40):
        acme.commit(Commit().put("files", f"{name}{n}", os.urandom(30_000)))


system("ip", "link", "set", "lo", "up", "mtu", 1500)
system("nft", "table ip link { chain out { type filter hook output priority 0; }; }")
for n, addr in enumerate(ADDRS):
    flags = ("--cluster=t", "--dir", TMP / str(n), "--listen", addr, "--memory=64MiB")
    spawn("serve", *flags, group=HOME if n < 3 else WEST)
await_listening(*ADDRS)
settings = dict(cluster="t", shards=16, catalogue=ADDRS[3:6])
(TMP / "home.toml").write_text(topology(zones(range(6)), [ADDRS[:3]], **settings))
(TMP / "west.toml").write_text(topology(zones(range(6, 9))))
run("cluster", "init", "--groups", TMP / "home.toml")
run("cluster", "region", "add", "west", TMP / "west.toml", *POOL)
acme = Client(ADDRS[:3]).group("acme")
acme.commit(Commit().put("", "title", "v"))

# On one machine all copies are as near, so the reader is kept to one standby.
others = hosts(ADDRS[:3] + ADDRS[7:])
system("nft", f"add rule ip link out meta skgid {READER} ip daddr {others} reject with tcp reset")
pipes = dict(stdin=subprocess.PIPE, stdout=subprocess.PIPE, group=READER)
reader = spawn("apply", "--addr", ADDRS[6], "--max-stale=1m", "--timeout=40s", **pipes)
need(within(30, lambda: get("title").get("value") == "v"), "the standby does not answer")
if "control" not in sys.argv:
    slow = "limit rate over 200 kbytes/second drop"
    system("nft", f"add rule ip link out meta skgid {HOME} ip daddr {hosts(ADDRS[6:7])} {slow}")

burst("before")
acme.commit(Commit().put("", "code", "4711", expire_after=2))
deadline = time.monotonic() + 2  # At the latest.
burst("after")
time.sleep(max(0, deadline + 1 - time.monotonic()))
need(acme.get("", "code") is None, "the leader still has it")
acme.commit(Commit().put("", "end", "v"))
shown = []
while time.monotonic() < deadline + 60 and not get("end").get("value"):
    late = time.monotonic() - deadline
    shown += [late] * (get("code").get("value") == "4711")
    time.sleep(0.1)
if shown:
    verdict(
        False,
        f"{len(shown)} reads gave it, from {shown[0]:.1f} to {shown[-1]:.1f} s after its deadline",
    )
need(get("end").get("value"), "the standby has not caught up")
verdict(True, "no read after the deadline gave the message")
