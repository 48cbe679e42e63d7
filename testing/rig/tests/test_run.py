"""One short run with real nodes. Each loopback address is a machine."""

import json
import os
import random
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

RIG = [sys.executable, "-m", "rig"]
HOME = Path(__file__).parents[1]


def test_six_nodes_keep_every_promise_through_faults_and_a_lost_machine(tmp_path):
    network = f"127.{random.randrange(1, 255)}.{random.randrange(255)}"
    loader, *hosts, spare = (f"{network}.{n}" for n in range(1, 9))
    lost = hosts[3]
    plan = [
        *(f"--hosts={','.join(hosts)}", f"--loaders={loader}", f"--lose={lost}={spare}@8"),
        *("--lead=26", "--duration=20", "--settle=20", "--rate=500", "--shards=64"),
        *("--faults=kill,pause", "--fault-partitions=1", "--fault-seconds=4"),
        f"--binary={os.environ['SHARDROOT']}",
    ]

    def start(host):
        folders = [f"--{name}={tmp_path / name / host}" for name in ("data", "work", "out")]
        command = [*RIG, "machine", f"--host={host}", *folders, *plan]
        return subprocess.Popen(command, cwd=HOME, start_new_session=True)

    machines = {host: start(host) for host in (loader, *hosts, spare)}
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

    command = [*RIG, "report", tmp_path / "out", "--to", tmp_path / "report"]
    report = subprocess.run(command, cwd=HOME, capture_output=True, text=True)
    assert report.returncode == 0, report.stdout + report.stderr
    figures = json.loads(report.stdout)
    assert sum(figures["faults"].values()) == 3
    assert len(figures["seconds for cluster replace"]) == 1
    assert figures["witnessed requests"] > 100 and figures["observed roots checked"] > 10
    # Each of the two panels names the faults once in its legend.
    assert (tmp_path / "report/out.svg").read_text().count(">faults<") == 2
