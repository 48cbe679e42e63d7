"""If another file fills the disk once, deleting the store's data should give the space back, and
puts should resume.

The other file does not take the reserve. One commit empties most shards. Each that is left gets its
own, until that is saved. Deletes should stop short of the room that a checkpoint and the flushes
need. Needs root.
"""

import os

from isolation import isolate

isolate()
import shutil
import time
from contextlib import suppress

from rig import TMP, call, fill, lines, mount, need, parse, run, serve, verdict

SHARDS = 4096
disk = mount("disk", "-t", "tmpfs", "-o", "size=1g", "tmpfs")
node, addr = serve(disk / "store")
fill(addr, list(range(4 * SHARDS)), SHARDS)
run(
    "compact", "--addr", addr, "--purge"
)  # as in an old, quiet store: the data is in tables, and history has expired
time.sleep(4)
with (disk / "other").open("wb") as other:
    os.posix_fallocate(other.fileno(), 0, shutil.disk_usage(disk).free - (64 << 10))


def takes_puts():
    return call("put", "--addr", addr, "--shard", 0, "new", "v").returncode == 0


need(not takes_puts(), "the disk is not full")


def empty(shard):
    return {"op": "delete_range", "shard": shard, "start": "k", "end": "l"}


MOST = 3900
is_saved = (
    call("apply", "--addr", addr, stdin=lines([{"ops": list(map(empty, range(MOST)))}])).returncode
    == 0
)
left, deadline = list(range(MOST if is_saved else 0, SHARDS)), time.monotonic() + 60
while time.monotonic() < deadline and (left or not takes_puts()):
    requests = [{"ops": [empty(shard)]} for shard in left]
    answers = parse(call("apply", "--addr", addr, stdin=lines(requests)).stdout)
    left = [shard for shard, answer in zip(left, answers, strict=True) if "seq" not in answer]
    time.sleep(3)
tables = 0
for table in (disk / "store/tables").iterdir():
    with suppress(FileNotFoundError):  # The node is still removing them.
        tables += table.stat().st_size
failed = (TMP / "serve.log").read_text().count("a checkpoint failed")
verdict(
    not left and takes_puts(),
    f"{SHARDS - len(left)} of {SHARDS} shards were emptied; the tables still take {tables >> 20} MiB, "
    f"{shutil.disk_usage(disk).free} bytes are free, and {failed} checkpoints have failed",
)
