"""The auditor agrees with an honest node, and catches one whose history has changed."""

import json
import random
import subprocess

import pytest

from conftest import SHARDROOT, Node, example, run
from shardroot import Client, Commit, Tls


def random_commit(rng, shards):
    commit = Commit(skip_unchanged=rng.random() < 0.2)
    for number in range(rng.randrange(1, 6)):
        shard, key = rng.randrange(shards), bytes([rng.randrange(97, 105)])
        match rng.randrange(6):
            case 0:
                commit.delete(shard, key)
            case 1:
                before_seq = rng.choice([None, 0, 200])
                commit.delete_range(shard, key, rng.choice([None, b"z"]), before_seq=before_seq)
            case 2:
                commit.add(shard, "count", rng.randrange(-9, 9))
            case 3:
                commit.append(shard, f"log{number}/", key)
            case _:
                commit.put(shard, key, rng.randbytes(rng.choice([0, 127, 128, 20_000])))
    return commit


@pytest.mark.parametrize("shards", [1, 5, 4096])
def test_it_agrees_with_the_node_from_one_run_to_the_next(processes, tmp_path, shards):
    node = Node(processes, tmp_path / "store", "--shards", str(shards))
    client, rng = processes.enter_context(Client(node.addr)), random.Random(shards)
    auditor = example("auditor.py", "--addr", node.addr, "--state", tmp_path / "state")
    for commits in [0, 150, 150]:
        for _ in range(commits):
            client.commit(random_commit(rng, shards))
        head = client.info().head
        assert json.loads(run(*auditor)) == {"seq": head.seq, "root": head.root.hex()}
    assert head.seq > 250


def test_it_follows_an_expiry(processes, tmp_path):
    node = Node(processes, tmp_path / "store")
    client = processes.enter_context(Client(node.addr))
    client.commit(Commit().put(0, "a", "").set_retention("c/*/m/", 0.1).put(0, "c/9/m/1", "hi"))
    next(batch for batch in client.watch(1) if batch.changes)
    assert client.get(0, "c/9/m/1") is None
    audited = json.loads(run(*example("auditor.py", "--addr", node.addr)))
    assert audited == {"seq": 2, "root": client.info().head.root.hex()}


def test_it_catches_a_rewritten_history(processes, tmp_path):
    def audit(name, values):
        node = Node(processes, tmp_path / name)
        with Client(node.addr) as client:
            for value in values:
                client.commit(Commit().put(0, "k", value))
        auditor = example("auditor.py", "--addr", node.addr, "--state", tmp_path / "state")
        return subprocess.run(auditor, capture_output=True, text=True)

    assert audit("honest", ["owes 100"]).returncode == 0
    forged = audit("forged", ["owes 1", "later"])
    assert forged.returncode == 1 and "its history gives" in forged.stderr


def test_it_names_a_state_file_that_is_not_one(node, tmp_path):
    (state := tmp_path / "state").write_text("{}")
    auditor = example("auditor.py", "--addr", node.addr, "--state", state)
    ran = subprocess.run(auditor, capture_output=True, text=True)
    assert ran.returncode == 1 and ran.stderr.startswith(f"error: {state} is not")


def test_it_audits_over_tls(processes, tmp_path):
    run(SHARDROOT, "certs", "--dir", tmp_path)

    def files(role):
        return [tmp_path / name for name in ["ca.pem", f"{role}.pem", f"{role}.key"]]

    ca, cert, key = files("peer")
    node = Node(processes, tmp_path / "store", "--tls-ca", ca, "--tls-cert", cert, "--tls-key", key)
    with Client(node.addr, tls=Tls(*files("write"))) as client:
        client.commit(Commit().append(1, "m/", "hi").add(2, "unread", 1))
        client.commit(Commit().delete(2, "unread").delete_range(1, "", None, before_seq=2))
    audited = run(*example("auditor.py", "--addr", node.addr, "--tls", *files("read")))
    assert json.loads(audited)["seq"] > 0
