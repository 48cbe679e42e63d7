"""Short runs with real nodes. Each loopback address is a machine."""

import json
import os
import random
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest

RIG = [sys.executable, "-m", "rig"]
HOME = Path(__file__).parents[1]
SHORT = [
    *("--lead=26", "--duration=20", "--settle=20", "--rate=500", "--shards=64"),
    *("--faults=kill,pause", "--fault-seconds=4"),
]


def addresses(count):
    network = f"127.{random.randrange(1, 255)}.{random.randrange(255)}"
    return [f"{network}.{n + 1}" for n in range(count)]


def start(folder, host, plan):
    folders = [f"--{name}={folder / name / host}" for name in ("data", "work", "out")]
    command = [*RIG, "machine", f"--host={host}", f"--binary={os.environ['SHARDROOT']}"]
    return subprocess.Popen([*command, *folders, *SHORT, *plan], cwd=HOME, start_new_session=True)


def report(folder):
    command = [*RIG, "report", folder / "out", "--to", folder / "report"]
    return subprocess.run(command, cwd=HOME, capture_output=True, text=True)


def assert_passes(folder, faults):
    result = report(folder)
    assert result.returncode == 0, result.stdout + result.stderr
    figures = json.loads(result.stdout)
    assert sum(figures["faults"].values()) == faults
    assert figures["witnessed requests"] > 100 and figures["observed roots checked"] > 10
    assert ">with faults<" in (folder / "report/out.svg").read_text()
    assert "| A typical commit, ms | turn " in (folder / "report/report.md").read_text()
    return figures


@pytest.mark.parametrize("catalogue", [3, 0])
def test_three_nodes_keep_every_promise_through_faults(tmp_path, catalogue):
    [host] = addresses(1)
    assert (
        start(
            tmp_path, host, [f"--hosts={host}", "--nodes-per-host=3", f"--catalogue={catalogue}"]
        ).wait()
        == 0
    )
    assert_passes(tmp_path, faults=2)

    # With one fault fewer the same run fails.
    path = tmp_path / "out" / host / f"{host}.jsonl"
    path.write_text(path.read_text().replace('"kind":"fault"', '"kind":"skipped"', 1))
    result = report(tmp_path)
    assert result.returncode == 1
    assert "at second 4 was skipped" in (tmp_path / "report/report.md").read_text()


def lose_one_of_six(tmp_path, when, *flags):
    loader, *hosts, spare = addresses(8)
    lost = hosts[3]
    plan = [
        *(f"--hosts={','.join(hosts)}", f"--loaders={loader}", f"--lose={lost}={spare}{when}"),
        *("--fault-partitions=1", *flags),
    ]
    machines = {host: start(tmp_path, host, plan) for host in (loader, *hosts, spare)}
    try:
        time.sleep(26 + 5)
        os.killpg(machines[lost].pid, signal.SIGKILL)
        shutil.rmtree(tmp_path / "out" / lost)
        ends = {host: machine.wait() for host, machine in machines.items()}
    finally:
        for machine in machines.values():
            if machine.poll() is None:
                os.killpg(machine.pid, signal.SIGKILL)
    assert [host for host, code in ends.items() if code] == [lost]
    fault = {"kind": "fault", "what": "destroyed", "partition": 1, "at": 4, "until": 8}
    (tmp_path / "out/faults.jsonl").write_text(json.dumps(fault))
    return assert_passes(tmp_path, faults=3)


def test_six_nodes_keep_every_promise_through_faults_and_a_lost_machine(tmp_path):
    assert len(lose_one_of_six(tmp_path, "@8")["seconds for cluster replace"]) == 1


def test_a_pool_moves_a_group_and_replaces_a_lost_machine_by_itself(tmp_path):
    figures = lose_one_of_six(tmp_path, "", "--groups=20", "--move=0=1@2", "--settle=40")
    assert len(figures["moves: MB, seconds, and ms of pause"]) == 1
    assert figures["seconds for cluster replace"] == []


def test_a_damaged_copy_heals_while_a_lone_node_grows_to_three(tmp_path):
    [host] = addresses(1)
    plan = [f"--hosts={host}", "--nodes-per-host=6", "--faults=damage", "--grow-at=5"]
    assert start(tmp_path, host, plan).wait() == 0
    assert len(assert_passes(tmp_path, faults=2)["seconds for cluster add-replicas"]) == 1
