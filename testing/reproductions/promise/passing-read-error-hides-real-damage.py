"""Damage shows in `status` until it is repaired (failures.md).

A feed finds wrong bytes in a lone node's commit log. Another segment then gives EIO to one read. A
minute later `status` is asked. With `control` there is no such error. Needs strace.
"""

import os
import subprocess
import sys
import time

from rig import TMP, call, cleanup, fill, kill, need, run, serve, verdict

store = TMP / "store"
node, addr = serve(store, "--shards", 8, "--history", "1GiB")
for _ in range(200):
    fill(addr, [0], 8)
time.sleep(3)
first, second, *_ = sorted((store / "commits").iterdir())
with first.open("r+b") as segment:
    segment.seek(40960)
    segment.write(os.urandom(9000))


def damage():
    return [it for status in run("status", "--addr", addr) for it in status["nodes"][0]["damage"]]


def feed(start):
    return call("watch", "--addr", addr, "--from", start, "--until", start + 10).returncode == 0


need(not feed(1) and damage(), "the damage was not found")
faults = ["-e", "trace=pread64", *["-e", "inject=pread64:error=EIO"] * ("control" not in sys.argv)]
tracer = subprocess.Popen(["strace", "-fqq", "-o/dev/null", *faults, "-P", second, f"-p{node.pid}"])
cleanup.callback(kill, tracer)
time.sleep(1)
need(feed(90) == ("control" in sys.argv), "the read error was not met")
tracer.terminate()
time.sleep(63)
shown = damage()
verdict(
    shown, f"`verify` exits {call('verify', '--dir', store).returncode}, and `status` shows {shown}"
)
