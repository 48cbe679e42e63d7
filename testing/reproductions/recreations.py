"""Three lone partitions, of which the middle one is lost and recreated on other nodes."""

from __future__ import annotations

from rig import TMP, call, free_addrs, need, run, spawn, within

from harness.launch import three_zones, topology

addrs, nodes = free_addrs(7), {}


def start(*numbers: int) -> None:
    for n in numbers:
        nodes[n] = spawn("serve", "--cluster", "c", "--dir", TMP / f"n{n}", "--listen", addrs[n])


def form() -> None:
    """Each of the first three nodes gets the partition of its number."""
    crews = [[addr] for addr in addrs[:3]]
    plan = topology(three_zones(addrs[:3]), crews, cluster="c", replicas=1, shards=8)
    (TMP / "topology.toml").write_text(plan)
    start(0, 1, 2)
    run("cluster", "init", TMP / "topology.toml")


def recreate(node: int, seed: int, wrap: object = ()) -> None:
    """Recreates partition 1 on `node`, by the map of `seed`."""
    start(node)
    words = "cluster", "add-partition", "--recreate", 1, f"a={addrs[node]}", "--accept-data-loss"
    need(
        within(30, lambda: not call(*words, "--addr", addrs[seed], wrap=wrap).returncode), "failed"
    )


def at(node: int) -> tuple[object, ...]:
    """The options of a request to partition 1 through `node`."""
    return "--addr", addrs[node], "--partition", 1, "--shard", 0, "--timeout", "2s"
