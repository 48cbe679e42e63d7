"""An observer should lag the live node by at most 1 second, or say that it is stale, also when a
commit's caller has hung up.
"""

import subprocess
import time

from rig import (
    TMP,
    Json,
    call,
    kill,
    lines,
    need,
    next_line,
    parse,
    put,
    run,
    serve,
    spawn,
    verdict,
    within,
)

store = TMP / "store"
node, addr = serve(store, "--shards", 8, "--fsync-delay", "400ms")


def get(*target: object) -> Json:
    return run("get", *target, "--shard", 1, "k")[0]


caller = spawn("apply", "--addr", addr, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
caller.stdin.write(lines([{"ops": [put(1, "k", "first")]}]).encode())
need(next_line(caller), "the first commit failed")
caller.stdin.write(lines([{"ops": [put(1, "k", "second")]}]).encode())
time.sleep(0.2)
kill(caller)
need(
    within(5, lambda: get("--addr", addr)["value"] == "second"),
    "the second commit never reached the node",
)
time.sleep(10)
live, seen = get("--addr", addr), get("--dir", store)
backup = call("backup", "--dir", store, "--to", TMP / "backups")
verdict(
    seen["stale"] or seen["seq"] == live["seq"],
    f"for 10 s the node has answered seq {live['seq']}, {live['value']!r}; the observer has seq {seen['seq']}, {seen['value']!r}, "
    f"stale {seen['stale']}; a backup gives {[(b['seq'], b['stale']) for b in parse(backup.stdout)]}",
)
