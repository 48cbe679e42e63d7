"""One short run on this machine, with real nodes."""

import json
import os
import socket
import subprocess
import sys
import time
from pathlib import Path


def rig(*args):
    command = [sys.executable, "-m", "rig", *map(str, args)]
    return subprocess.run(command, cwd=Path(__file__).parents[1], capture_output=True, text=True)


def test_three_nodes_keep_every_promise_through_faults(tmp_path):
    with socket.create_server(("127.0.0.1", 0)) as probe:
        port = 10_000 + probe.getsockname()[1] % 10_000
    folders = [f"--{name}={tmp_path / name}" for name in ("data", "work", "out")]
    timing = [f"--start-at={int(time.time()) + 26}", "--duration=20", "--fault-seconds=4"]
    nodes = ["--hosts=127.0.0.1", "--nodes-per-host=3", f"--port={port}", "--shards=64"]
    load = ["--rate=500", "--faults=kill,pause", f"--binary={os.environ['SHARDROOT']}"]
    ran = rig("machine", *folders, *timing, *nodes, *load)
    assert ran.returncode == 0, ran.stderr

    report = rig("report", tmp_path / "out", "--to", tmp_path / "report")
    assert report.returncode == 0, report.stdout + report.stderr
    figures = json.loads(report.stdout)
    assert sum(figures["faults"].values()) == 2
    assert figures["witnessed requests"] > 100 and figures["observed roots checked"] > 10
    # Each of the two panels names the faults once in its legend.
    assert (tmp_path / "report/out.svg").read_text().count("faults") == 2
