"""One standby is cut off from the other nodes, though not from clients. Home is lost, and the other
two take over. New clients that are given the west's three addresses must then work.

With `control` that standby is not cut off.
"""

from isolation import isolate

isolate(network=True)

import sys

from rig import TMP, await_listening, call, kill, need, run, spawn, system, verdict, within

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


def have_all(seq: int) -> bool:
    nodes = run("cluster", "status", "--all", *at(0))[0]["partitions"][0]["nodes"]
    return all(it.get("seq", 0) >= seq for it in nodes)


form()
seq = run("put", *at(0), "--group=acme", "k", "old")[0]["seq"]
need(within(60, lambda: have_all(seq), 0.2), "a standby lags")
lone, *others = STANDBYS
if not IS_CONTROL:
    cut([lone], [n for n in range(len(ADDRS)) if n != lone])
    # Nor does the operator's command reach it.
    rule = f"ct mark 0 ct original ip daddr {ADDRS[lone].split(':')[0]} drop"
    system("nft", f"add chain ip cuts operator {{ type filter hook output priority 1; {rule}; }}")
for n in HOME:
    kill(NODES[n])
run("cluster", "region", "switch", "--to=west", "--accept-data-loss", *at(*others))
run("put", *at(*others), "--group=acme", "k", "new")
if not IS_CONTROL:
    system("nft", "flush chain ip cuts operator")

gets = [call("get", *at(*STANDBYS), "--group=acme", "k") for _ in range(10)]
failed = [it.stderr or it.stdout for it in gets if '"new"' not in it.stdout]
verdict(not failed, f"{len(failed)} of 10 new clients failed: {failed[:1]}")
