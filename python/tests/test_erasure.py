"""Erasures and purges, and what they cost the other groups."""

import asyncio
import json
import subprocess

import pytest

from conftest import SHARDROOT, Cluster, eventually, run
from shardroot import AsyncClient, Client, Commit, Invalid

SECRET = b"q7Xw2Kp9Zr4"


def cli(pool, *args):
    return [json.loads(it) for it in run(SHARDROOT, *args, "--addr", pool.addrs).splitlines()]


def holders(folder):
    def has_it(path):
        try:
            return path.is_file() and SECRET in path.read_bytes()
        except FileNotFoundError:
            return False

    return list(filter(has_it, folder.rglob("*")))


def home(pool, name):
    return cli(pool, "locate", "--group", name)[0]["partition"]


def test_a_client_erases_a_group_from_every_copys_tables(processes, tmp_path):
    pool = Cluster(processes, tmp_path, 1, "--groups")
    with Client(pool.addrs) as client:
        client.group("leaver").commit(Commit().put("c", "k", SECRET))
        client.group("other").commit(Commit().put("c", "k", "stays"))
        cli(pool, "compact", "--group", "leaver")
        assert sum("tables" in it.parts for it in holders(tmp_path)) == 3
        assert client.group("leaver").erase().seq
        eventually(lambda: not any("tables" in it.parts for it in holders(tmp_path)))
        assert client.group("leaver").get("c", "k") is None
        assert client.group("other").get("c", "k")
        with pytest.raises(Invalid):
            client.erase()

    async def erase():
        async with AsyncClient(pool.addrs) as client:
            await client.group("other").erase()

    asyncio.run(erase())
    [saved, compacted] = cli(pool, "erase", "--group", "other")
    assert not saved["found"] and compacted["copies"] == 3


def test_a_purge_that_would_fail_ends_no_history_and_minds_no_other_groups_move(
    processes, tmp_path
):
    pool = Cluster(processes, tmp_path, 2, "--groups")
    with Client(pool.addrs) as client:
        client.group("leaver").commit(Commit().put("c", "k", SECRET))
        client.group("mover").commit(Commit().put("c", "k", ""))
    cli(pool, "cluster", "move", "--group", "mover", "--to", str(1 - home(pool, "mover")))
    cli(pool, "erase", "--group", "leaver")
    [*_, start] = cli(pool, "watch", "--no-follow", "--group", "other", "--snapshot")
    cli(pool, "put", "--group", "other", "k", "v")

    def purge(name):
        command = [SHARDROOT, "compact", "--addr", pool.addrs, "--group", name, "--purge"]
        return subprocess.run(command, capture_output=True, text=True)

    failed = purge("mover")
    assert "move: " in failed.stdout and "No history was ended" in failed.stderr
    later = cli(pool, "watch", "--no-follow", "--group", "other", "--from", start["cursor"])
    assert any(it.get("ops") for it in later) and holders(tmp_path)
    assert (done := purge("leaver")).returncode == 0, done
    assert not holders(tmp_path)
