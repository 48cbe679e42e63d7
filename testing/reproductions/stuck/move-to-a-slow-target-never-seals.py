"""A group moves "while it is in use" (pool.md, 959).

The target's disk is slow. One small key is overwritten 2,500 times a second, under the caller's own
identities. The move must end while that goes on. With `control` the client makes the identities.
"""

import itertools
import subprocess
import sys
import threading
import time

from pools import Pool

from rig import lines, need, run, spawn, verdict, within


def write() -> None:
    request = {"group": group, "ops": [{"op": "put", "key": "k", "value": "v"}]}
    named = (request | {"id": {"client": f"c{n}", "n": 1}} for n in itertools.count())
    requests = itertools.repeat(request) if "control" in sys.argv else named
    while not ended.wait(0.1):
        writer.stdin.write(lines(itertools.islice(requests, 250)).encode())
        writer.stdin.flush()


pool = Pool().form()
group, other = pool.group_in(0), pool.group_in(1)
pool.kill(1)
pool.flags = ("--fsync-delay", "300ms")
pool.start(1)
run("put", *pool.at, "--group", other, "k", "v", "--timeout", "60s")
writer, ended = spawn("apply", *pool.at, stdin=subprocess.PIPE), threading.Event()
(thread := threading.Thread(target=write, daemon=True)).start()
time.sleep(1)
move = spawn("cluster", "move", *pool.at, "--group", group, "--to", 1)
has_ended = within(45, lambda: move.poll() is not None)
ended.set()
thread.join(10)
need(not move.returncode, "the move failed")
verdict(has_ended, f"the move ended within 45 s: {has_ended}")
