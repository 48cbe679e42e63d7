"""A client with `max_stale` of an hour only gets one key, which never changes. The standbys miss
another client's last commit, and home is then lost. They must go on answering that reader.

With `control` nobody commits after the link has failed.
"""

from isolation import isolate

isolate(network=True)

import sys
import time

from rig import TMP, await_listening, kill, need, run, spawn, system, verdict, within
from shardroot import Client, Commit, Error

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


def get(client: Client) -> str:
    try:
        found = client.group("acme").get("l", "k")
        return found.value.decode() if found else "nothing"
    except Error as error:
        return type(error).__name__


def have_all(seq: int) -> bool:
    nodes = run("cluster", "status", *at(0))[0]["partitions"][0]["nodes"]
    return all(it.get("seq", 0) >= seq for it in nodes)


form()
writer = Client(addrs(VOTERS))
seq = writer.group("acme").commit(Commit().put("l", "k", "v")).seq
need(within(60, lambda: have_all(seq), 0.2), "a standby lags")
reader = Client(addrs(STANDBYS), max_stale=3600, timeout=10)
need(get(reader) == "v", "the reader gets no answer")

cut(WEST, HOME)
if not IS_CONTROL:
    writer.group("other").commit(Commit().put("l", "k", "v"))
time.sleep(3)  # The reader asks nothing meanwhile.
for n in HOME:
    kill(NODES[n])

old = [get(reader) for _ in range(3)]
new = get(Client(addrs(STANDBYS), max_stale=3600, timeout=10))
need(new == "v", f"a new client got {new}")
verdict(old == ["v"] * 3, f"with home lost the reader got {old}, and a new client got {new}")
