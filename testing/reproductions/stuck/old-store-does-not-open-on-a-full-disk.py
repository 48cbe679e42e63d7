"""A store of 0.1.0 should open and serve reads on a full disk, as it does under 0.1.0.

Another program fills the disk, and also takes the reserve once 0.1.0 has given that up. The node is
stopped, and started with each release in turn. With `control` this release has opened the store
once before. SHARDROOT_OLD names the binary of 0.1.0. Needs root.
"""

import os
import sys

from isolation import isolate

isolate()
import subprocess
import time
from contextlib import suppress

from rig import BIN, TMP, call, cleanup, kill, mount, need, next_line, parse, run, stop, verdict

OLD = os.environ.get("SHARDROOT_OLD", "")
need(os.path.exists(OLD), "set SHARDROOT_OLD to the binary of 0.1.0")
disk = mount("disk", "-t", "tmpfs", "-o", "size=128m", "none")
store = disk / "store"


def start(binary: str, *flags: str) -> tuple[subprocess.Popen[bytes], str | None]:
    with (TMP / "log").open("wb") as log:
        node = subprocess.Popen(
            [binary, "serve", "--dir", store, "--listen", "127.0.0.1:0", *flags],
            stdout=subprocess.PIPE,
            stderr=log,
        )
    cleanup.callback(kill, node)
    return node, (next_line(node, 20) or {}).get("addr")


def fill_up() -> None:
    with suppress(OSError), (disk / "filler").open("ab", 0) as filler:
        for _ in range(40_000):
            filler.write(bytes(4096))


def reads(addr):
    return addr and [
        it["value"] for it in parse(call("get", "--addr", addr, "--shard", 1, "k").stdout)
    ] == ["v"]


node, addr = start(OLD, "--create", "--shards", "8")
run("put", "--addr", addr, "--shard", 1, "k", "v")
before = BIN if "control" in sys.argv else OLD
stop(node)
node, addr = start(before)
for _ in range(3):
    fill_up()
    call("put", "--addr", addr, "--timeout", "3s", "--shard", 1, "refused", "v")
    time.sleep(1)
kill(node)
fill_up()
node, addr = start(before)
need(
    reads(addr), "it does not serve before the upgrade either: " + (TMP / "log").read_text()[-200:]
)
kill(node)
fill_up()
node, addr = start(BIN)
verdict(
    reads(addr),
    f"it served before; this release {'serves' if addr else 'ends: ' + (TMP / 'log').read_text()[-200:]}",
)
