"""Deletes must go on when another program has filled the disk once, and has stopped writing.
Default settings, 256 MiB. The application deletes one message in each shard, and then the operator
empties whole shards to make room. `control` leaves out the small deletes. Needs root.
"""

import os
import sys

from isolation import isolate

isolate()
import base64
import shutil
import subprocess
import time

from rig import call, lines, mount, need, parse, put, run, serve, verdict, within

SHARDS, KEYS = 4096, 40
disk = mount("disk", "-t", "tmpfs", "-o", f"size={os.environ.get('SIZE', '400m')}", "none")
node, addr = serve(disk / "store")


def send(requests):
    return parse(call("apply", "--addr", addr, "--timeout", "5s", stdin=lines(requests)).stdout)


def text():
    return base64.b64encode(os.urandom(450)).decode()


run(
    "apply",
    "--addr",
    addr,
    stdin=lines({"ops": [put(s, f"k{n}", text()) for n in range(KEYS)]} for s in range(SHARDS)),
)
run("compact", "--addr", addr, "--purge")
time.sleep(3)
subprocess.run(["dd", "if=/dev/zero", f"of={disk}/other", "bs=64k"], capture_output=True)
need(shutil.disk_usage(disk).free == 0, "the disk did not fill")
small = []
if "control" not in sys.argv:
    for first in range(0, SHARDS, 64):
        small += send(
            {"ops": [{"op": "delete", "shard": s, "key": "k0"}]} for s in range(first, first + 64)
        )
time.sleep(5)
left = list(range(SHARDS))


def has_room():
    answers = send(
        {"ops": [{"op": "delete_range", "shard": s, "start": "", "end": None}]} for s in left
    )
    left[:] = [s for s, answer in zip(left, answers, strict=True) if "seq" not in answer]
    return not left and "seq" in send([{"ops": [put(0, "a", "b")]}])[0]


holds = within(40, has_room, 1)
compact = call("compact", "--addr", addr, "--timeout", "5s")
verdict(
    holds,
    f"{sum('seq' in it for it in small)} small deletes were saved, {len(left)} shards cannot be emptied, "
    f"{shutil.disk_usage(disk).free >> 10} KiB free; compact {compact.returncode} {compact.stderr}; then {within(5, has_room, 1)}",
)
