"""Home is lost while `region add` copies. With no `--accept-data-loss`, `region switch` should only explain,
and change nothing. With `control` the copying has ended first.
"""

from isolation import isolate

isolate(network=True)

import base64
import os
import re
import sys
import time

from rig import TMP, await_listening, call, kill, lines, need, run, spawn, system, verdict, within

from harness.launch import topology

ZONES = ["a", "b", "c", "a", "wa", "third", "wa", "wb", "wc"]
ADDRS = [f"127.0.1.{n + 1}:7400" for n in range(len(ZONES))]
VOTERS, CATALOGUE, STANDBYS = [0, 1, 2], [3, 4, 5], [6, 7, 8]
AT = "--addr", ",".join(ADDRS[4:6])


def zones(nodes: list[int]) -> dict[str, list[str]]:
    return {ZONES[it]: [ADDRS[n] for n in nodes if ZONES[n] == ZONES[it]] for it in nodes}


def has_log(n: int) -> bool:
    return re.search("members=[1-9]", (TMP / f"{n}.log").read_text()) is not None


system("ip", "link", "set", "lo", "up")


def flags(n):
    return ("--cluster=t", "--dir", TMP / str(n), "--listen", ADDRS[n], "--memory=64MiB")


nodes = [spawn("serve", *flags(n), stderr=(TMP / f"{n}.log").open("wb")) for n in range(len(ADDRS))]
await_listening(*ADDRS)
settings = dict(cluster="t", shards=16, catalogue=ADDRS[3:6])
(TMP / "home.toml").write_text(topology(zones(VOTERS + CATALOGUE), [ADDRS[:3]], **settings))
(TMP / "west.toml").write_text(topology(zones(STANDBYS)))
run("cluster", "init", "--groups", TMP / "home.toml")
append = {"op": "append", "prefix": "m/", "value": base64.b64encode(os.urandom(300_000)).decode()}
for _ in range(6):
    run("apply", *AT, stdin=lines([{"group": "acme", "ops": [append]}] * 10))

add = spawn("cluster", "region", "add", "west", TMP / "west.toml", *AT)
if "control" in sys.argv:
    need(add.wait(120) == 0, "the region was not added")
need(within(60, lambda: all(map(has_log, STANDBYS)), 0.005), "the standbys copy nothing")
for n in [*VOTERS, CATALOGUE[0]]:
    nodes[n].kill()
kill(add)
time.sleep(4)

switch = ("cluster", "region", "switch", "--to=west", "--timeout=10s", *AT)
began = time.monotonic()
first = call(*switch)
took = time.monotonic() - began
if "nothing was changed" in first.stderr:
    verdict(True, f"it only explains: {first.stderr}")
need("the order stands" in first.stderr or first.returncode == 0, first.stderr)
second = call(*switch, "--accept-data-loss")
verdict(
    False,
    f"with no flag it explains nothing, gives the order, and exits {first.returncode} after {took:.0f} s. "
    f"With the flag it exits {second.returncode}: {second.stderr}",
)
