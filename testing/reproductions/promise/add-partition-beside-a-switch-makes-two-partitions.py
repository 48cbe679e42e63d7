"""An operator switches regions while `add-partition` is still creating its partition. Each command
that fails is run again. The cluster must end with one new partition, which is led in the active region.

With `control` the switch comes afterward.
"""

from isolation import isolate

isolate(network=True)

import sys

from rig import TMP, await_listening, call, need, run, spawn, system, verdict, within

from harness.launch import topology

PARTITIONS, GID, IS_CONTROL = 1, 61000, "control" in sys.argv
ZONES = ["a", "b", "c"] * PARTITIONS + ["a", "wa", "third"] + ["wa", "wb", "wc"] * PARTITIONS
ADDRS = [f"127.0.1.{n + 1}:7400" for n in range(len(ZONES) + 6)]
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
    return run("cluster", "status", "--all", *at(*CATALOGUE))[0]


form()
new = list(range(len(ZONES), len(ADDRS)))
nodes = map("=".join, zip(["a", "b", "c", "wa", "wb", "wc"], addrs(new), strict=True))
add = ("cluster", "add-partition", *nodes, "--groups", "--timeout=20s", *at(*CATALOGUE))
switch = ("cluster", "region", "switch", "--to=west", "--timeout=20s", *at(*CATALOGUE))

cut(new[:1], new[1:3])  # It only holds the creation up.
cut(new[1:2], new[2:3])
adding = spawn(*add)
need(within(20, lambda: "planned" in str(status()["problems"]), 0.1), "no plan was seen")
if not IS_CONTROL:
    call(*switch)
system("nft", "flush chain ip cuts drops")
said = ""
if adding.wait(90):
    for _ in range(2):
        said = call(*add).stderr
within(20, lambda: call(*switch).returncode == 0, 1)

now = status()
found = {
    it["partition"]: [node["zone"] + ":" + node["role"] for node in it["nodes"]]
    for it in now["partitions"][1:]
}
leaders = [it for crew in found.values() for it in crew if it.endswith("leader")]
is_placed = all(it.startswith("w") == (now["active_region"] == "west") for it in leaders)
verdict(len(found) == 1 and is_placed, f"{now['active_region']} is active; new: {found}; {said}")
