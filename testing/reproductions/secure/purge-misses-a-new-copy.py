"""`compact --purge` should not exit 0 while a copy that was filled during the purge has the deleted
value.

A purge of all shards takes a while, and `--fsync-delay` stands in for a large store. Meanwhile the
lone node is given two more copies, which fetch what is not yet purged. The control adds them before
the purge.
"""

import base64
import os
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path

from rig import TMP, free_addrs, lines, need, parse, put, run, serve, spawn, verdict

control = sys.argv[1:] == ["control"]
addrs, dirs = free_addrs(3), [TMP / f"n{n}" for n in range(3)]
node, addr = serve(dirs[0], "--shards", 1024, "--fsync-delay", "100ms", listen=addrs[0])
for n in 1, 2:
    spawn("serve", "--cluster", "c", "--dir", dirs[n], "--listen", addrs[n])
secret = os.urandom(48)
shards = range(1024)
run(
    "apply",
    "--addr",
    addr,
    stdin=lines(
        [
            {"ops": [put(shard, "k", "v") for shard in range(1024)]},
            {
                "ops": [
                    {
                        "op": "put",
                        "shard": shard,
                        "key": "secret",
                        "value_base64": base64.b64encode(secret).decode(),
                    }
                    for shard in shards
                ]
            },
            {"ops": [{"op": "delete", "shard": shard, "key": "secret"} for shard in shards]},
        ]
    ),
)


def grow() -> None:
    run("cluster", "add-replicas", "--addr", addr, f"west={addrs[1]}", f"north={addrs[2]}")


def has_secret(file: Path) -> bool:
    with suppress(OSError):
        return secret in file.read_bytes()
    return False


if control:
    grow()
purge = spawn("compact", "--addr", addr, "--purge", stdout=subprocess.PIPE)
if not control:
    time.sleep(0.5)
    grow()
    need(purge.poll() is None, "the purge ended before the growth did")
copies = parse(purge.communicate(timeout=100)[0].decode())
if purge.returncode:
    verdict(not control, f"the purge failed: {[copy['held_by'] for copy in copies]}")
held = [sum(map(has_secret, folder.rglob("*"))) for folder in dirs]
verdict(
    not any(held),
    f"the purge exited 0 and reported on {len(copies)} of 3 copies; files of each copy that have the value: {held}",
)
