"""The link between the regions fails, and both still reach the third place. The catalogue happens to
be led in the standby region. Home has all its voters and two of the catalogue's three nodes. The
operator drops the standbys, "dead or alive". Home must go on taking commits.

With `restart` the partition's leader is restarted instead. With `control` the catalogue is led in the
third place.
"""

from isolation import isolate

isolate(network=True)

import sys
import time

from rig import TMP, await_listening, call, need, run, spawn, stop, system, verdict, within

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


def restart(node: int) -> None:
    stop(NODES[node])
    start(node)


def saves() -> bool:
    return call("put", *at(*VOTERS), "--group=acme", "k", "v", "--timeout=10s").returncode == 0


form()
added, wanted = time.monotonic(), CATALOGUE[2 if IS_CONTROL else 1]
while time.monotonic() < added + 80:  # By then no lease from before the standbys is left.
    if (now := status())["healthy"] and leader(now["catalogue"]) != wanted:
        restart(leader(now["catalogue"]))
    time.sleep(1)
need(leader(status()["catalogue"]) == wanted, "the catalogue is led elsewhere")

cut(WEST, HOME)
time.sleep(15)
need(saves() and leader(status()["catalogue"]) == wanted, "the cut alone has changed something")
if "restart" in sys.argv:
    restart(leader(status()["partitions"][0]["nodes"]))
else:
    removal = call("cluster", "region", "remove", "west", *at(0), "--timeout=20s")
    print("region remove:", removal.returncode, removal.stderr)
time.sleep(15)

goes_on = within(30, saves)
words = [it["message"] for it in status()["problems"] if it["severity"] == "critical"]
verdict(goes_on, f"commits go on: {goes_on}; {words}")
