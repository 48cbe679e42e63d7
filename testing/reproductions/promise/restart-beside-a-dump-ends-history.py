"""A reader's pin should not cost the node its history: a feed 1 MB behind should go on after a
clean restart, with --history 64MiB.

A slow dump pins 100 MB of shard logs that have been flushed since. All values are small. With
`control` there is no dump.
"""

import base64
import os
import subprocess
import sys
import time

from rig import TMP, call, free_addrs, lines, need, next_line, put, run, serve, spawn, stop, verdict

control = sys.argv[1:] == ["control"]
store, (addr,) = TMP / "store", free_addrs(1)
flags = ("--shards", 256, "--history", "64MiB")
node, _ = serve(store, *flags, listen=addr)
pool = base64.b64encode(os.urandom(1 << 20)).decode()


def write(keys: range) -> int:
    requests = ({"ops": [put(n % 256, f"k{n}", pool[n * 7 : n * 7 + 1000])]} for n in keys)
    return run("apply", "--addr", addr, stdin=lines(requests))[-1]["seq"]


write(range(100_000))
time.sleep(3)
if not control:
    dump = spawn("dump", "--dir", store, stdout=subprocess.PIPE)
    need(next_line(dump), "the dump did not start")
run("compact", "--addr", addr)  # as flushes do by themselves under load
head = write(range(100_000, 101_000))
time.sleep(4)


def stats():
    return {
        key: value >> 20
        for key, value in run("status", "--addr", addr)[0]["nodes"][0].items()
        if key in ("history_bytes", "pinned_bytes")
    }


def feed(back):
    return call("watch", "--addr", addr, "--from", head - back, "--no-follow")


before = stats()
need(feed(30_000).returncode == 0, "history was short before the restart")
stop(node)
serve(store, *flags, listen=addr)
time.sleep(4)
ends = {back: feed(back) for back in (1000, 30_000)}
verdict(
    all(it.returncode == 0 for it in ends.values()),
    "after the restart, feeds that are so many commits behind: "
    + ", ".join(f"{back}: {it.stderr[:50].strip() or 'ok'}" for back, it in ends.items())
    + f". MiB before {before}, after {stats()}",
)
