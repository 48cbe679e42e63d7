"""Home's nodes crash just after they have confirmed a commit that the standbys lack. The west takes
over. Home returns, and its nodes say to copy their saved commits out. The manual's way is
`dump --dir`, after which the directories are emptied. Each dump must have that commit, or refuse
and name `--durable`. With that flag, one must have it.

With `control` home crashes three seconds later.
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
        NODES[n] = spawn("serve", *flags, group=GID + n, stderr=(TMP / f"{n}.log").open("ab"))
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


def dumps_of(node: int) -> list[str]:
    """What each way gives that exits 0. Only the last may fail without naming a further flag."""
    found = []
    for flags in (), ("--allow-stale",), ("--durable",), ("--durable", "--in-flight=keep"):
        done = call("dump", "--dir", TMP / str(node), "--group=acme", *flags)
        if not done.returncode:
            found.append(done.stdout)
        elif "--durable" not in done.stderr and "--in-flight" not in done.stderr:
            verdict(False, f"a dump with {flags} names no way on: {done.stderr}")
    return found


form()
seq = run("put", *at(0), "--group=acme", "early", "v")[0]["seq"]
need(within(60, lambda: have_all(seq), 0.2), "a standby lags")
time.sleep(3)
cut(WEST, HOME)  # It stands for the standbys' lag.
run("put", *at(0), "--group=acme", "last", "confirmed")
time.sleep(3 * IS_CONTROL)
for n in HOME:
    NODES[n].kill()
for n in HOME:
    kill(NODES[n])
system("nft", "flush chain ip cuts drops")
run("cluster", "region", "switch", "--to=west", "--accept-data-loss", *at(*WEST))
served = call("get", *at(*WEST), "--group=acme", "last").stdout
need("confirmed" not in served, "the takeover kept the commit")

start(*HOME)
logs = [TMP / f"{n}.log" for n in VOTERS]
are_told = within(30, lambda: all("copy out" in it.read_text() for it in logs), 0.5)
need(are_told, "no advice to copy out")
dumps = {n: dumps_of(n) for n in VOTERS}
for n in VOTERS:
    stop(NODES[n])
    dumps[n] += dumps_of(n)
holders = []
for n in VOTERS:
    place, copy = TMP / f"backup{n}", TMP / f"copy{n}"
    run("backup", "--dir", TMP / str(n), "--to", place, "--durable", "--in-flight=keep")
    run("restore", "--from", place, "--dir", copy)
    holders += [n] * ("confirmed" in call("dump", "--dir", copy, "--group=acme", "--sealed").stdout)
need(holders, "no directory has the commit")
having = [["confirmed" in it for it in dumps[n]] for n in holders]
verdict(
    all(it and all(it) for it in having),
    f"which dumps of the directories that hold the confirmed commit have it: {having}",
)
