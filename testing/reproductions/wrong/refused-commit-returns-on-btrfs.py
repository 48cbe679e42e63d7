"""A commit that was answered `refused` after a disk error should never be applied, also on btrfs
and after a clean restart.

The disk is a thin loop device whose backing store is full for one commit, so only new data blocks
fail. Needs root and btrfs-progs.
"""

import re

from isolation import isolate

isolate()
import shutil
import subprocess
import time
from contextlib import suppress

from rig import call, lines, mount, need, parse, put, run, serve, stop, system, verdict

SIZE = 300 << 20
need(shutil.which("mkfs.btrfs"), "this needs btrfs-progs")
backing = mount("backing", "-t", "tmpfs", "-o", "size=310m", "tmpfs")
image = backing / "image"
system("truncate", "-s", SIZE, image)
system("mkfs.btrfs", "-q", "-K", image)
# Back all but the data chunk with memory, so that the file system's own writes never fail.
chunks = subprocess.run(
    ["btrfs", "inspect-internal", "dump-tree", "-t", "chunk", image], text=True, capture_output=True
).stdout
length, start = map(
    int,
    re.search(
        r"length (\d+) .* type DATA.*\n.*\n.*\n\s*stripe 0 devid 1 offset (\d+)", chunks
    ).groups(),
)
system("fallocate", "-l", start, image)
system("fallocate", "-o", start + length, "-l", SIZE - start - length, image)
store = mount("disk", "-o", "loop,nodiscard", image) / "store"

node, addr = serve(store, "--shards", 8)
run("put", "--addr", addr, "--shard", 1, "first", "v")
time.sleep(3)  # the idle checkpoint
with suppress(OSError), (backing / "filler").open("wb", buffering=0) as filler:
    while True:
        filler.write(bytes(4096))
request = {"ops": [put(2, "second", "v" * 20_000), put(3, "second", "v")]}
answer = parse(call("apply", "--addr", addr, stdin=lines([request])).stdout)[0]
(backing / "filler").unlink()
need(answer.get("error") == "refused", f"the commit was not refused: {answer}")
stop(node)

node, addr = serve(store)
run("put", "--addr", addr, "--shard", 1, "third", "v")
keys = [(entry["shard"], entry["key"]) for entry in run("dump", "--addr", addr)[1:]]
verdict(
    keys == [(1, "first"), (1, "third")],
    f"`second` was answered {answer['error']} ({answer['message']}); after a restart the keys are {keys}",
)
