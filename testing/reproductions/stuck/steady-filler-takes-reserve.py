"""Deletes should go on when another program fills the disk and keeps trying to write, as a log file
does.

The other program appends ten times a second, and never writes in the instant between a delete and
its reserve. It needs root.
"""

import os
import sys
import time
from contextlib import suppress

from rig import call, fill, finish, lines, mount, need, parse, run, serve, verdict

if "--inside" not in sys.argv:
    need(os.geteuid() == 0, "this needs root")
    finish()
    os.execvp(
        "unshare",
        ["unshare", "-m", "--propagation", "private", sys.executable, *sys.argv, "--inside"],
    )

disk = mount("disk", "-t", "tmpfs", "-o", "size=400m", "tmpfs")
node, addr = serve(disk / "store", "--shards", 64)
fill(addr, list(range(6000)), 64)
run("compact", "--addr", addr)
time.sleep(4)
need((disk / "store/reserve").exists(), "there is no reserve to begin with")


def append_until_full() -> None:
    with suppress(OSError), (disk / "other.log").open("ab", buffering=0) as log:
        while True:
            log.write(bytes(1 << 16))


# No commit comes for three seconds, so no delete has needed the reserve yet.
for _ in range(30):
    append_until_full()
    time.sleep(0.1)
has_reserve = (disk / "store/reserve").exists()
everything = {
    "ops": [{"op": "delete_range", "shard": shard, "start": "", "end": None} for shard in range(64)]
}
answers = []
for _ in range(10):
    answers += parse(
        call("apply", "--addr", addr, "--timeout", "3s", stdin=lines([everything])).stdout
    )
    if "root" in answers[-1]:
        break
    time.sleep(1)
verdict(
    "root" in answers[-1],
    f"reserve left when the first delete came: {has_reserve}; after {len(answers)} tries at deleting 96 MB: {answers[-1]}",
)
