"""A commit that changes no shards should write zero bytes, and a node should be at rest 10 s after
its last change.

That should also hold if the last commit's caller hung up before its reply, as a client does that
gives up on an overloaded node.
"""

import subprocess
import time
from pathlib import Path

from rig import Cluster, Json, kill, lines, need, next_line, put, run, spawn, verdict, within

cluster = Cluster("--fsync-delay", "300ms").form()


def files() -> dict[Path, tuple[int, int]]:
    return {
        p: (s.st_size, s.st_mtime_ns)
        for d in cluster.dirs
        for p in d.rglob("*")
        if p.is_file() and p.name != "map"
        for s in [p.stat()]
    }


def shown(*target: object) -> Json:
    return run("get", *target, "--shard", 1, "k")[0]


for _attempt in range(5):
    caller = spawn(
        "apply", "--addr", cluster.addr, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0
    )
    caller.stdin.write(lines([{"ops": [put(1, "k", "first")]}]).encode())
    returned = next_line(caller)["seq"]
    caller.stdin.write(lines([{"ops": [put(1, "k", "second")]}]).encode())
    time.sleep(0.15)
    kill(caller)
    if within(3, lambda: shown("--addr", cluster.addr)["seq"] > returned):
        break
need(shown("--addr", cluster.addr)["seq"] > returned, "the second commit never reached the leader")
time.sleep(35)
rested = files()
time.sleep(5)
need(files() == rested, "the nodes are not at rest")
seen = shown("--dir", cluster.dirs[cluster.leader()])
run("apply", "--addr", cluster.addr, stdin='{"ops":[]}\n')
time.sleep(8)
written = sorted(p.name for p, now in files().items() if rested.get(p) != now)
verdict(
    not written,
    f"40 s after the last change, an empty commit made the nodes write {len(written)} files: {sorted(set(written))}. "
    f"Until then an observer had seq {seen['seq']} of {returned + 1}, stale {seen['stale']}",
)
