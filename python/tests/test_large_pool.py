"""In a pool of more than eight partitions, a node looks for a client's lost groups."""

import json
from pathlib import Path

import pytest

from conftest import SHARDROOT, Cluster, Processes, run
from shardroot import Client, Commit, Invalid


@pytest.mark.parametrize("seed_beyond", [6, 0], ids=["a live seed", "its seed too"])
def test_a_group_is_found_though_the_partition_that_it_left_is_dead(
    tmp_path: Path, seed_beyond: int
) -> None:
    with Processes() as processes:
        pool = Cluster(processes, tmp_path, 10, "--groups", replicas=1)
        addrs = {node["partition"]: addr for addr, node in pool.nodes.items()}
        source = json.loads(run(SHARDROOT, "locate", "--group=g", "--addr", addrs[0]))["partition"]
        target, seed = (source + 3) % 10, addrs[(source + seed_beyond) % 10]
        with Client(seed, timeout=120) as client:
            client.group("g").commit(Commit().add("lane", "n", 1))
            run(SHARDROOT, "cluster", "move", "--group=g", "--to", str(target), "--addr", seed)
            pool.kill(addrs[source])
            assert client.group("g").get("lane", "n").value == b"1"
            client.group("g").commit(Commit().add("lane", "n", 1))
            assert client.group("g").get("lane", "n").value == b"2"


def test_a_large_cluster_with_no_groups_says_so(processes: Processes, tmp_path: Path) -> None:
    plain = Cluster(processes, tmp_path, 10, replicas=1)
    with Client(plain.addrs, timeout=120) as client, pytest.raises(Invalid, match="no groups"):
        client.group("g").get("lane", "n")
