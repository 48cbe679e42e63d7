"""Home is lost, and one standby has more than the others. A takeover with a token asks that standby,
which dies before it answers. While that run still waits, a second one accepts the greater loss.
Every `seq` that either prints as kept must be kept.

With `control` the first run has ended before the second begins.
"""

from isolation import isolate

isolate(network=True)

import re
import signal
import subprocess
import sys
import time

from rig import TMP, await_listening, call, kill, need, parse, run, spawn, system, verdict, within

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


def have(nodes: list[int], seq: int) -> bool:
    found = run("cluster", "status", "--all", *at(0))[0]["partitions"][0]["nodes"]
    return set(addrs(nodes)) <= {it["addr"] for it in found if it.get("seq", 0) >= seq}


form()
best, *others = STANDBYS
seq = run("put", *at(0), "--group=acme", "k", "old")[0]["seq"]
need(within(60, lambda: have(STANDBYS, seq), 0.2), "a standby lags")
cut(others, HOME)
seq = run("put", *at(0), "--group=acme", "k", "new")[0]["seq"]
need(within(60, lambda: have([best], seq), 0.2), "the best standby lags")
for n in HOME:
    kill(NODES[n])
system("nft", "flush chain ip cuts drops")
time.sleep(3)

switch = ("cluster", "region", "switch", "--to=west", *at(*others))
token = re.search(r"--accept-data-loss=\w+", call(*switch).stderr)
need(token, "no token was given")
cut([best], CATALOGUE)  # It then takes two seconds over each request, and dies in one of them.
first = spawn(*switch, token[0], stdout=subprocess.PIPE)
time.sleep(1)
NODES[best].send_signal(signal.SIGSTOP)
time.sleep(0.5)
kill(NODES[best])
if IS_CONTROL:
    first.wait(60)
second = run(*switch, "--accept-data-loss")

lines = parse(first.communicate(timeout=200)[0].decode())
claims = [it["seq"] for it in lines + second if it["seq"]]
found = run("get", *at(*others), "--group=acme", "k")[0]["value"]
verdict(
    found == "new" or max(claims, default=0) < seq,
    f"the runs say that they kept seqs {claims}, and the first exits {first.returncode}; "
    f"seq {seq} wrote 'new', and a get gives {found!r}",
)
