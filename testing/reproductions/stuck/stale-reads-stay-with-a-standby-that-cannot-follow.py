"""A client with `max_stale` of an hour sits beside one standby. The other nodes are 10 ms away, and
are healthy. That standby is cut off from them. The client must still read what it saves.

With `control` it is not cut off.
"""

from isolation import isolate

isolate(network=True)

import sys
import time

from rig import TMP, await_listening, need, run, spawn, system, verdict_now
from shardroot import Client, Commit, Error

from harness.launch import topology
from harness.regions import World

ZONES = ["a", "b", "c", "a", "wa", "third", "wa", "wb", "wc"]
ADDRS = [f"127.0.0.1:{7400 + n}" for n in range(len(ZONES))]
NEAR, GID, POOL = 6, 61000, ("--addr", ADDRS[0])


def zones(nodes: range) -> dict[str, list[str]]:
    return {ZONES[it]: [ADDRS[n] for n in nodes if ZONES[n] == ZONES[it]] for it in nodes}


def drop(packets: str) -> None:
    system(
        "nft",
        f"table ip cuts {{ chain out {{ type filter hook output priority 0; {packets} drop; }}; }}",
    )


def get(client: Client) -> str:
    try:
        return client.group("acme").get("l", "k").value.decode()
    except Error as error:
        return type(error).__name__


system("ip", "link", "set", "lo", "up")
world = World(round_trip=0.01)
for n, addr in enumerate(ADDRS):
    place = world.home if n == NEAR else world.west
    with place.inside():
        flags = ("--cluster=t", "--dir", TMP / str(n), "--listen", addr, "--memory=64MiB")
        spawn("serve", *flags, group=GID + n)
        await_listening(addr)
    world.claim(place, [addr])
settings = dict(cluster="t", shards=16, catalogue=ADDRS[3:6])
(TMP / "home.toml").write_text(topology(zones(range(6)), [ADDRS[:3]], **settings))
(TMP / "west.toml").write_text(topology(zones(range(6, 9))))
run("cluster", "init", "--groups", TMP / "home.toml")
run("cluster", "region", "add", "west", TMP / "west.toml", *POOL)

time.sleep(2)
client = Client(ADDRS[6:], max_stale=3600, timeout=10)
seq = client.group("acme").commit(Commit().put("l", "k", "old")).seq
need(get(client) == "old", "the client does not work")

if "control" not in sys.argv:
    with world.west.inside():
        drop(f"tcp dport {7400 + NEAR}")
    drop(f"meta skgid {GID + NEAR} ct direction original")
seq = client.group("acme").commit(Commit().put("l", "k", "new")).seq
time.sleep(2)

found = [get(client) for _ in range(3)]
nodes = run("cluster", "status", "--all", *POOL)[0]["partitions"][0]["nodes"]
current = sum(it.get("seq", 0) >= seq for it in nodes)
need(current >= 5, "other copies lag too")
verdict_now(found == ["new"] * 3, f"{current} of 6 copies are current, and gets gave {found}")
