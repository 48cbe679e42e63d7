"""In a pool of more than eight partitions, a node looks for a client's lost groups."""

import json
from pathlib import Path

from conftest import SHARDROOT, Cluster, Processes, run
from shardroot import Client, Commit


def test_a_group_is_found_though_the_partition_that_it_left_is_dead(tmp_path: Path) -> None:
    with Processes() as processes:
        pool = Cluster(processes, tmp_path, 10, "--groups", replicas=1)
        addrs = {node["partition"]: addr for addr, node in pool.nodes.items()}
        source = json.loads(run(SHARDROOT, "locate", "--group=g", "--addr", addrs[0]))["partition"]
        target, seed = (source + 3) % 10, addrs[(source + 6) % 10]
        with Client(seed, timeout=120) as client:
            client.group("g").commit(Commit().add("lane", "n", 1))
            run(SHARDROOT, "cluster", "move", "--group=g", "--to", str(target), "--addr", seed)
            pool.kill(addrs[source])
            assert client.group("g").get("lane", "n").value == b"1"
            client.group("g").commit(Commit().add("lane", "n", 1))
            assert client.group("g").get("lane", "n").value == b"2"
