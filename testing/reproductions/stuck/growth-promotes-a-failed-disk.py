"""A new node whose disk has failed should not stop the lone node that grows (operations.md, P65, P70).

A quiet lone node grows. One new node catches up at once, and the other fetches slowly. Meanwhile
the first one's disk goes bad: each sync fails. With `control` one put follows that fault, and the
script ends with the same check. Needs root and strace.
"""

import json
import subprocess
import sys
import time

from rig import (
    TMP,
    call,
    cleanup,
    fill,
    free_addrs,
    kill,
    need,
    parse,
    serve,
    spawn,
    verdict,
    within,
)

lone, first, second = free_addrs(3)
serve(TMP / "a", "--shards", 8, listen=lone)
fill(lone, list(range(1200)), 8)
new = [
    spawn("serve", "--cluster", TMP.name, "--dir", TMP / name, "--listen", addr, *flags)
    for name, addr, flags in [("b", first, []), ("c", second, ["--fetch-rate", "1MiB"])]
]
time.sleep(3)
spawn("cluster", "add-replicas", "--addr", lone, f"west={first}", f"north={second}")


def follows(addr):
    nodes = [n for it in parse(call("status", "--addr", lone).stdout) for n in it["nodes"]]
    return any(n["addr"] == addr and n["role"] == "follower" for n in nodes)


def saves():
    return call("put", "--addr", lone, "--timeout", "1s", "--shard", 0, "k", "v").returncode == 0


need(within(30, lambda: follows(first)), "the first new node did not catch up")
time.sleep(3)
syncs = "fsync,fdatasync"
argv = ["strace", "-f", "-qq", "-o", "/dev/null", "-e", f"trace={syncs}"]
argv += ["-e", f"inject={syncs}:error=EIO", "-p", str(new[0].pid)]
cleanup.callback(kill, subprocess.Popen(argv, stderr=subprocess.DEVNULL))
time.sleep(2)
need(not follows(second), "the second new node was too quick")
if "control" in sys.argv:
    need(saves(), "the put failed")
need(within(120, lambda: follows(second), 0.02) or not saves(), "the second never caught up")
time.sleep(3)
if within(30, saves):
    verdict(True, "commits go on")
abandon = call("cluster", "add-replicas", "--addr", lone, "--abandon")
problems = [
    p["message"]
    for s in parse(call("cluster", "status", "--addr", lone).stdout)
    for p in s["problems"]
]
print(json.dumps(problems))
verdict(
    False, f"nothing is saved for 30 s, and --abandon exits {abandon.returncode}: {abandon.stderr}"
)
