"""After one disk error on btrfs, a commit that is then saved should survive a kill of the node.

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

from rig import call, kill, lines, mount, need, parse, put, run, serve, system, verdict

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
# This record does not fit in what is left of the segment, so it does not cover the refused one.
request = {"ops": [put(shard, "third", "v" * 600_000) for shard in (4, 5)]}
receipt = run("apply", "--addr", addr, stdin=lines([request]))[0]
kill(node)

node, addr = serve(store)
head, *entries = run("dump", "--addr", addr)
keys = [(entry["shard"], entry["key"]) for entry in entries]
verdict(
    keys == [(1, "first"), (4, "third"), (5, "third")] and head["root"] == receipt["root"],
    f"`second` was refused, and `third` saved as seq {receipt['seq']} with root {receipt['root'][:8]}; "
    f"after a kill, seq {head['seq']} has root {head['root'][:8]} and the keys {keys}",
)
