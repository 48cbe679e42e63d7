"""A dump is loaded, and one of its keys is then deleted. A standby has yet to hear of that. The same
load runs again beside that standby, with `--max-stale`. If it succeeds, every key must be there.

With `control` it has no `--max-stale`.
"""

from isolation import isolate

isolate(network=True)

import sys

from rig import TMP, await_listening, call, need, run, spawn, system, verdict_now, within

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


system("ip", "link", "set", "lo", "up")
world = World(round_trip=0.08)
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
run("cluster", "init", TMP / "home.toml")
run("cluster", "region", "add", "west", TMP / "west.toml", *POOL)

for key in "abc":
    run("put", *POOL, "--shard=0", key, "v")
dump = call("dump", *POOL, "--shard=0").stdout
seq = run("load", *POOL, "--same-store", stdin=dump)[0]["seq"]
copies = lambda: run("cluster", "status", "--all", *POOL)[0]["partitions"][0]["nodes"]  # noqa: E731
need(within(60, lambda: all(it.get("seq", 0) >= seq for it in copies()), 0.5), "a standby lags")

with world.west.inside():  # This stands for its lag.
    drop(f"tcp dport {7400 + NEAR}")
drop(f"meta skgid {GID + NEAR} ct direction original")
run("delete", *POOL, "--shard=0", "b")

flags = ["--max-stale=1h"] * ("control" not in sys.argv)
again = call("load", "--addr", ADDRS[NEAR], "--same-store", "--timeout=10s", *flags, stdin=dump)
if again.returncode:
    verdict_now(True, f"the load refused: {again.stderr.splitlines()[:1]}")
found = run("get", *POOL, "--shard=0", "b")[0]
verdict_now(found["value"], f"the load said {again.stdout.strip()}, and a get says {found}")
