"""A node whose commit log is removed should stop saying saved, also when its user has no inotify
queue left.

Linux gives a user 128, so this is the 129th node or library store on a machine, or any node beside
a program that watches many folders. A refusal to start counts as a fix. It needs root, to use up
the queues of a user that has no other process.
"""

import ctypes
import os
import random
import resource
import subprocess
from pathlib import Path

from rig import TMP, call, kill, lines, need, next_line, parse, put, run, spawn, verdict

need(os.geteuid() == 0, "this needs root")
USER = random.randrange(100_000, 200_000)
as_user = ["setpriv", f"--reuid={USER}", f"--regid={USER}", "--clear-groups"]
libc = ctypes.CDLL(None)
most = int(Path("/proc/sys/fs/inotify/max_user_instances").read_text())
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
os.seteuid(USER)
queues = [libc.inotify_init1(os.O_CLOEXEC) for _ in range(most + 1)]
os.seteuid(0)
need(queues[-1] < 0, "the queues did not run out")

home = TMP / "home"
home.mkdir()
os.chown(home, USER, USER)
store = home / "store"
node = spawn(
    "serve",
    "--dir",
    store,
    "--listen",
    "127.0.0.1:0",
    "--shards",
    8,
    wrap=as_user,
    stdout=subprocess.PIPE,
)
if not (ready := next_line(node)):
    verdict(True, "the node does not start without a queue")
addr = ready["addr"]
run("put", "--addr", addr, "--shard", 1, "before", "v")
for segment in (store / "commits").iterdir():
    segment.unlink()
answers = parse(
    call(
        "apply",
        "--addr",
        addr,
        "--timeout",
        "3s",
        stdin=lines({"ops": [put(1, f"k{n}", "v")]} for n in range(20)),
    ).stdout
)
saved = sum("root" in answer for answer in answers)
kill(node)
reopened = call("apply", "--dir", store, wrap=as_user)
verdict(
    saved == 0,
    f"{saved} of 20 commits were called saved after the commit log was removed; a reopen says: {reopened.stderr[-150:]}",
)
