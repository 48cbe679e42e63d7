"""Times single gRPC calls at the leader, and `load` beside `apply`: `interfaces.py BINARY`.

It needs `h2load`, and puts three copies on the first six cores, with 1 ms added to each fsync.
"""

import json
import os
import struct
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

BINARY, CALLS, KEYS = sys.argv[1], 300_000, 1_000_000
CORES = ",".join(map(str, sorted(os.sched_getaffinity(0))[:6]))


@contextmanager
def leader() -> Iterator[dict]:
    with tempfile.TemporaryDirectory() as home:
        words = f"--log error cluster up --partitions 1 --fsync-delay 1ms --dir {home}".split()
        up = subprocess.Popen(["taskset", "-c", CORES, BINARY, *words], stdout=subprocess.PIPE)
        try:
            nodes = json.loads(up.stdout.readline())["nodes"]
            status = subprocess.check_output([BINARY, "status", "--addr", nodes[0]["addr"]])
            [addr] = [it["addr"] for it in json.loads(status)["nodes"] if it["role"] == "leader"]
            yield next(it for it in nodes if it["addr"] == addr)
        finally:
            up.terminate()
            up.wait()


def field(number: int, body: bytes) -> bytes:
    return bytes([number << 3 | 2, len(body) & 127 | 128, len(body) >> 7]) + body


def microseconds(pid: int) -> float:
    user, system = Path(f"/proc/{pid}/stat").read_text().rsplit(")")[1].split()[11:13]
    return (int(user) + int(system)) * 1e6 / os.sysconf("SC_CLK_TCK")


def time_calls(scratch: Path) -> None:
    key = field(2, b"k" * 24)
    commit = field(2, field(3, field(1, key + field(3, os.urandom(250)))))
    with leader() as node:
        for call, message in ("Commit", commit), ("Get", field(2, key)):
            (scratch / "body").write_bytes(struct.pack(">BI", 0, len(message)) + message)
            flags = ["-n", str(CALLS), "-c4", "-m64", "-Hcontent-type: application/grpc"]
            url = f"http://{node['addr']}/shardroot.v1.Store/{call}"
            before = microseconds(node["pid"])
            said = subprocess.check_output(["h2load", *flags, "-d", scratch / "body", url])
            # An error has no body.
            assert int(said.rsplit(b") data")[0].rsplit(b"(")[-1]) > 40 * CALLS, said
            spent = round((microseconds(node["pid"]) - before) / CALLS, 1)
            print(json.dumps({"call": call, "leader_us": spent}), flush=True)


def time_loads(scratch: Path) -> None:
    puts = [
        {"shard": n * 4096 // KEYS, "key": f"m/{n:020}", "value": os.urandom(50).hex()}
        for n in range(KEYS)
    ]
    commits = ([{"op": "put", **it} for it in puts[n : n + 1000]] for n in range(0, KEYS, 1000))
    (scratch / "load").write_text("".join(json.dumps({**it, "age_s": 0}) + "\n" for it in puts))
    (scratch / "apply").write_text("".join(json.dumps({"ops": it}) + "\n" for it in commits))
    for command in ["load", "apply"] * 3:
        with leader() as node, (scratch / command).open() as lines:
            began = time.monotonic()
            subprocess.check_output([BINARY, command, "--addr", node["addr"]], stdin=lines)
            rate = round(KEYS / (time.monotonic() - began))
            print(json.dumps({"command": command, "keys_per_s": rate}), flush=True)


with tempfile.TemporaryDirectory() as folder:
    time_calls(Path(folder))
    time_loads(Path(folder))
