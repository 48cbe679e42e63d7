"""A feed gives each commit once, in order. That should hold in a process that forks workers, as
`multiprocessing` does, if they do as python.md says: "Make a new one after a fork". Here every
tenth worker does, and the others use no client at all.

It is a race, so it forks for up to 100 s. It needs the Python client. With `control` each worker is
a new program, not a fork.
"""

import json
import os
import signal
import subprocess
import sys
import threading
import time
from contextlib import suppress

import shardroot
from rig import TMP, call, cleanup, kill, need, serve, spawn, verdict_now, within

_, addr = serve(TMP / "store", "--shards", 8)
line = json.dumps({"ops": [{"op": "add", "shard": 2, "key": "n", "by": 1}]})
source = subprocess.Popen(
    [
        sys.executable,
        "-c",
        f"import time\nfor _ in range(150_000): print({line!r}, flush=True); time.sleep(0.001)",
    ],
    stdout=subprocess.PIPE,
)
cleanup.callback(kill, source)
spawn("apply", "--addr", addr, stdin=source.stdout)
last, jumps = 0, []


def follow() -> None:
    global last
    with suppress(shardroot.Error):
        for batch in shardroot.Client(addr).watch(0):
            for change in batch.changes:
                if change.seq != last + 1:
                    jumps.append((last, change.seq))
                last = change.seq


def fork_worker(uses_client: bool) -> int:
    if pid := os.fork():
        return pid
    signal.alarm(1)
    os.dup2(os.open(os.devnull, os.O_WRONLY), 2)
    with suppress(BaseException):
        shardroot.Client(addr, timeout=0.3).get(1, "k") if uses_client else time.sleep(0.01)
    os._exit(0)


threading.Thread(target=follow, daemon=True).start()
need(within(10, lambda: last), "the feed did not start")
workers, deadline = 0, time.monotonic() + 100
while not jumps and time.monotonic() < deadline:
    workers += 1
    if sys.argv[1:] == ["control"]:
        call("get", "--addr", addr, "--shard", 1, "k")
    else:
        os.waitpid(fork_worker(workers % 10 == 0), 0)
    time.sleep(0.005)
verdict_now(
    not jumps,
    f"after {workers} workers the feed was at seq {last}; it had made these jumps with no error: {jumps[:5]}",
)
