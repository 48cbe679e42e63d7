"""With `cluster replace`, "a standby that runs stays until its successor keeps up" (regions.md).

A partition's three healthy standbys move to new machines, which are slow to get their copies. The link between
the regions fails for 15 s, and comes back. Home is lost soon after. No node in the west has failed, so it must
take over. With `cut-off` the link stays down and home is never killed: one fault in all. With `control` the
link never fails.
"""

from isolation import isolate

isolate(network=True)

import sys
import time

from rig import TMP, await_listening, call, kill, need, run, spawn, system, verdict, within

from harness.launch import topology

PARTITIONS, GID, IS_CONTROL = 1, 61000, "control" in sys.argv
ZONES = ["a", "b", "c"] * PARTITIONS + ["a", "wa", "third"] + ["wa", "wb", "wc"] * PARTITIONS
ADDRS = [f"127.0.1.{n + 1}:7400" for n in range(len(ZONES) + 3)]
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


def have_all(nodes: list[int], seq: int) -> bool:
    found = run("cluster", "status", "--all", *at(0))[0]["partitions"][0]["nodes"]
    return set(addrs(nodes)) <= {it["addr"] for it in found if it.get("seq", 0) >= seq}


def members() -> list[str]:
    found = run("cluster", "status", "--all", *at(0))[0]["partitions"][0]["nodes"]
    return [it["addr"] for it in found if it["addr"] in addrs(STANDBYS)]


form()
seq, new = run("put", *at(0), "--group=acme", "k", "v")[0]["seq"], [9, 10, 11]
need(within(60, lambda: have_all(STANDBYS, seq), 0.2), "a standby lags")
cut(new, HOME + WEST)  # It stands for a copy that takes long.
for old, heir in zip(STANDBYS, new, strict=True):
    spawn("cluster", "replace", ADDRS[old], ADDRS[heir], *at(0))
    time.sleep(3)
need(len(members()) == 3, "a standby was dropped with no fault")
if not IS_CONTROL:
    cut(HOME, WEST)
time.sleep(15)
if "cut-off" not in sys.argv:
    system("nft", "flush chain ip cuts drops")
    cut(new, HOME + WEST)
    time.sleep(3)
left = len(members())
if "cut-off" not in sys.argv:
    for n in HOME:
        kill(NODES[n])
    system("nft", "flush chain ip cuts drops")
else:
    system("nft", "flush chain ip cuts drops")
    cut(HOME, WEST + new)
    hosts = ",".join(it.split(":")[0] for it in addrs(HOME))
    system("nft", f"add rule ip cuts drops ct mark 0 ct original ip daddr {{ {hosts} }} drop")
need(all(NODES[n].poll() is None for n in new), "a new node has ended")
west = at(*WEST)
taken = call("cluster", "region", "switch", "--to=west", "--accept-data-loss", *west)
if taken.returncode:
    off = "--off=" + ",".join(addrs(VOTERS))
    forced = call("cluster", "force-recover", "--partition=0", "--accept-data-loss", off, *west)
    print(taken.stderr, forced.stderr, [NODES[n].poll() for n in STANDBYS], sep="\n")
    said = f"force-recover exits {forced.returncode}, and the takeover says {taken.stderr}"
    verdict(False, f"{left} of 3 old standbys were members; {said}")
found = run("get", *west, "--group=acme", "k")[0].get("value")
verdict(found == "v", f"{left} of 3 old standbys stayed; the west took over, and has {found!r}")
