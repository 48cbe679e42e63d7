"""Known faults K2 and K3. A partition's three voters die, and the link between the regions is down.
The catalogue is led at home, and the west reaches its other two nodes. The operator reaches all
that runs. The west must take over.

With `control` the catalogue is led in the third place.
"""

from isolation import isolate

isolate(network=True)

import sys
import time

from rig import TMP, await_listening, call, kill, need, run, spawn, stop, system, verdict, within

from harness.launch import topology

PARTITIONS, GID, IS_CONTROL = 1, 61000, "control" in sys.argv
ZONES = ["a", "b", "c"] * PARTITIONS + ["a", "wa", "third"] + ["wa", "wb", "wc"] * PARTITIONS
ADDRS = [f"127.0.1.{n + 1}:7400" for n in range(len(ZONES))]
VOTERS = list(range(3 * PARTITIONS))
CATALOGUE = [len(VOTERS) + n for n in range(3)]  # at home, in the west, and in a third place
STANDBYS = list(range(CATALOGUE[2] + 1, len(ZONES)))
HOME, WEST = [*VOTERS, CATALOGUE[0]], [*STANDBYS, CATALOGUE[1]]
NODES = {}


def addrs(nodes: list[int]) -> list[str]:
    return [ADDRS[n] for n in nodes]


def at(*nodes: int) -> tuple[str, str]:
    return "--addr", ",".join(addrs(list(nodes)))


def zones(nodes: list[int]) -> dict[str, list[str]]:
    return {ZONES[it]: [ADDRS[n] for n in nodes if ZONES[n] == ZONES[it]] for it in nodes}


def start(*nodes: int) -> None:
    for n in nodes:
        flags = ("--cluster=t", "--dir", TMP / str(n), "--listen", ADDRS[n], "--memory=64MiB")
        NODES[n] = spawn("serve", *flags, group=GID + n)
    await_listening(*addrs(list(nodes)))


def cut(some: list[int], others: list[int]) -> None:
    """Drops all that passes between these nodes. Clients still reach them all."""
    for callers, called in (some, others), (others, some):
        gids = ",".join(str(GID + n) for n in callers)
        hosts = ",".join(it.split(":")[0] for it in addrs(called))
        rule = f"ct mark {{ {gids} }} ct original ip daddr {{ {hosts} }} drop"
        system("nft", f"add rule ip cuts drops {rule}")


def form() -> None:
    system("ip", "link", "set", "lo", "up")
    marks = ",".join(f"{GID + n}:{GID + n}" for n in range(len(ADDRS) + 1))
    hook = (
        f"type filter hook output priority 0; ct state new ct mark set meta skgid map {{ {marks} }}"
    )
    system("nft", f"table ip cuts {{ chain drops {{ }}; chain out {{ {hook}; jump drops; }}; }}")
    start(*range(len(ADDRS)))
    crews = [addrs(VOTERS[3 * p :][:3]) for p in range(PARTITIONS)]
    settings = dict(cluster="t", shards=16, catalogue=addrs(CATALOGUE))
    (TMP / "home.toml").write_text(topology(zones(VOTERS + CATALOGUE), crews, **settings))
    (TMP / "west.toml").write_text(topology(zones(STANDBYS)))
    run("cluster", "init", "--groups", TMP / "home.toml")
    run("cluster", "auto", "--balance=off", *at(0))
    run("cluster", "region", "add", "west", TMP / "west.toml", *at(0))


def status() -> dict:
    return run("cluster", "status", "--all", *at(CATALOGUE[2]))[0]


def leader(nodes: list[dict]) -> int | None:
    return next((ADDRS.index(it["addr"]) for it in nodes if it["role"] == "leader"), None)


form()
seq = run("put", *at(0), "--group=acme", "k", "v")[0]["seq"]
began, wanted = time.monotonic(), CATALOGUE[2 if IS_CONTROL else 0]
while (now := leader(status()["catalogue"])) != wanted:
    need(time.monotonic() < began + 90, "the catalogue is led elsewhere")
    if now is not None and status()["healthy"]:
        stop(NODES[now])
        start(now)
    time.sleep(1)
have_all = lambda: all(it.get("seq", 0) >= seq for it in status()["partitions"][0]["nodes"])  # noqa: E731
need(within(60, lambda: status()["healthy"] and have_all(), 0.5), "a node lags")

cut(WEST, HOME)
for n in VOTERS:
    kill(NODES[n])
time.sleep(2)
need(leader(status()["catalogue"]) == wanted, "the catalogue is led elsewhere")
west = at(*WEST)
taken = call(
    "cluster", "region", "switch", "--to=west", "--accept-data-loss", "--timeout=20s", *west
)
found = call("get", *west, "--group=acme", "k", "--timeout=10s").stdout
words = [it["message"] for it in status()["problems"] if "forced" in it["message"]]
verdict('"v"' in found, f"the takeover exits {taken.returncode}; {words}")
