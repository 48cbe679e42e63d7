"""An open `watch` should not harm the other programs that its process starts.

`subprocess.run(["true"], user=...)` forks, where plain `subprocess.run` does not. It needs the
Python client. With `control` the client is made, and no feed is opened.
"""

import os
import signal
import subprocess
import sys
import threading
import time
from collections import Counter
from contextlib import suppress

import shardroot
from rig import TMP, lines, put, serve, spawn, verdict_now

_, addr = serve(TMP / "store", "--shards", 8, wrap=("setpriv", "--pdeathsig", "KILL"))
source = spawn("apply", "--addr", addr, stdin=subprocess.PIPE, bufsize=0)
client = shardroot.Client(addr)


def feed_the_node() -> None:
    with suppress(OSError):
        while not time.sleep(0.001):
            source.stdin.write(lines([{"ops": [put(1, "k", "v")]}]).encode())


def follow() -> None:
    with suppress(shardroot.Error):
        for _ in client.watch(0):
            pass


for work in [feed_the_node] + [follow] * (sys.argv[1:] != ["control"]):
    threading.Thread(target=work, daemon=True).start()
time.sleep(1)
signal.alarm(100)  # a fork can hang this process
ends = Counter()
while ends.total() == ends[0] < 500:
    ends[subprocess.run(["true"], user=os.getuid(), stderr=subprocess.DEVNULL).returncode] += 1
verdict_now(ends[0] == 500, f"how the runs of `true` ended, up to the first crash: {dict(ends)}")
