"""A Python request may take `timeout` seconds, with all its retries (python.md). Opening a
`watch` should be one too.

A lone node's reads of its disk hang, while it still answers pings. A client with a timeout of 3 s
opens a feed, and so does the command line. It needs the Python client, and strace to hold the
reads. With `control` the node is paused instead.
"""

import os
import shutil
import signal
import subprocess
import sys
import threading
import time

import shardroot
from rig import TMP, call, cleanup, kill, need, serve, verdict_now, within

need(shutil.which("strace"), "this needs strace")
node, addr = serve(TMP / "store", "--shards", 8)
client = shardroot.Client(addr, timeout=3)
client.commit(shardroot.Commit().put(1, "k", "v"))
time.sleep(4)
client.info()
if sys.argv[1:] == ["control"]:
    node.send_signal(signal.SIGSTOP)
else:
    reads = "pread64,preadv,preadv2"
    holder = subprocess.Popen(
        [
            "strace",
            "-f",
            "-o",
            os.devnull,
            "-e",
            f"trace={reads}",
            "-e",
            f"inject={reads}:delay_enter=60s",
            "-p",
            str(node.pid),
        ],
        stderr=subprocess.PIPE,
    )
    cleanup.callback(kill, holder)
    need(b"attached" in holder.stderr.readline(), "strace cannot attach")
    time.sleep(0.5)
ends: list[str] = []


def follow() -> None:
    try:
        ends.append(repr(next(client.watch(0))))
    except shardroot.Error as error:
        ends.append(type(error).__name__)


start = time.monotonic()
threading.Thread(target=follow, daemon=True).start()
rust = call("watch", "--addr", addr, "--from", 0, "--timeout", "3s", "--no-follow")
took = time.monotonic() - start
need(rust.returncode, "the node's reads were not held")
within(30, lambda: ends)
verdict_now(
    ends,
    f"the command line failed after {took:.0f} s; Python's watch {'gave ' + ends[0] if ends else 'still waited'} at {time.monotonic() - start:.0f} s",
)
