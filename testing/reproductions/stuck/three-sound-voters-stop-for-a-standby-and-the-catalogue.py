"""Known fault K56. "No commit waits for" standbys (regions.md), and commits "never wait for" the
catalogue (operations.md).

All three voters run, and reach each other. One standby dies, and so do the catalogue's two nodes outside
the active region. Commits must go on. With `control` the standby stays up. With `region` the standby
region is lost, and 20 s later the catalogue's node in the third place.
"""

from isolation import isolate

isolate(network=True)

import sys
import time

from rig import TMP, await_listening, call, kill, need, run, spawn, system, verdict, within

from harness.launch import topology

ZONES = ["a", "b", "c", "a", "wa", "third", "wa", "wb", "wc"]
ADDRS = [f"127.0.1.{n + 1}:7400" for n in range(len(ZONES))]
HOME = "--addr", ",".join(ADDRS[:3])


def zones(nodes: range) -> dict[str, list[str]]:
    return {ZONES[it]: [ADDRS[n] for n in nodes if ZONES[n] == ZONES[it]] for it in nodes}


def works(*words: str) -> bool:
    return call(*words, *HOME, "--group=acme", "--timeout=5s").returncode == 0


system("ip", "link", "set", "lo", "up")
nodes = [
    spawn("serve", "--cluster=t", "--dir", TMP / str(n), "--listen", addr, "--memory=32MiB")
    for n, addr in enumerate(ADDRS)
]
await_listening(*ADDRS)
settings = dict(cluster="t", shards=16, catalogue=ADDRS[3:6])
(TMP / "home.toml").write_text(topology(zones(range(6)), [ADDRS[:3]], **settings))
(TMP / "west.toml").write_text(topology(zones(range(6, 9))))
run("cluster", "init", "--groups", TMP / "home.toml")
run("cluster", "region", "add", "west", TMP / "west.toml", *HOME)
time.sleep(75)  # By then no lease from before the standbys is left.
need(works("put", "k", "v"), "nothing is saved")
if "region" in sys.argv:
    for n in 4, 6, 7, 8:
        kill(nodes[n])
    time.sleep(20)
    need(works("put", "k", "v"), "the loss of the region alone stops commits")
for n in 4, 5, *[8] * ("control" not in sys.argv):
    kill(nodes[n])
began = last = time.monotonic()
while time.monotonic() < began + 30 and (works("put", "k", "v") or works("put", "k", "v")):
    last = time.monotonic()
    time.sleep(0.3)
goes_on = within(15, lambda: works("put", "k", "v"))
print(call("cluster", "status", *HOME).stdout)
verdict(
    goes_on,
    f"a commit was saved after {last - began:.0f} s; commits go on: {goes_on}; reads: {works('get', 'k')}",
)
