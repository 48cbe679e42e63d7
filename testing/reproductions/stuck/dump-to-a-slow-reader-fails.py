"""A `dump --addr` of a healthy node should finish, also if whatever reads its output stops for some
seconds.

Default settings and no fault. All 4,096 shards have been written, and the dump names twelve
prefixes. Its reader pauses once, as a pager or a busy `ssh` does. With the argument `control` the
reader does not pause.
"""

import subprocess
import sys
import time

from rig import TMP, lines, put, run, serve, spawn, verdict

SHARDS, CHATS, MESSAGES = 4096, 12, 200
_, addr = serve(TMP / "store")
everywhere = [{"ops": [put(shard, "unread/someone", "1") for shard in range(SHARDS)]}]
chats = [
    {"ops": [put(chat, f"c/{chat}/m/{n:05}", "x" * 200) for n in range(MESSAGES)]}
    for chat in range(CHATS)
]
run("apply", "--addr", addr, stdin=lines(everywhere + chats))

prefixes = [word for chat in range(CHATS) for word in ("--prefix", f"c/{chat}/")]
dump = spawn("dump", "--addr", addr, *prefixes, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
time.sleep(0 if "control" in sys.argv else 20)
out, said = dump.communicate(timeout=80)
keys = len(out.splitlines()) - 1
verdict(
    dump.returncode == 0 and keys == CHATS * MESSAGES,
    f"dump exited with {dump.returncode} after {keys} of {CHATS * MESSAGES} keys. {said.decode()}",
)
