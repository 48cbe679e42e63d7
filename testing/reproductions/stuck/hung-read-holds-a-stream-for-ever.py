"""A feed or a dump must go on elsewhere, or fail, when a read of its node's disk hangs under it.

Node 0 lives, but no read of its commit log returns, and both peers are well. `watch
--follower-reads --timeout 5s` is running on it, and ten commits follow. It should print them, or
end, within 30 s. With `dump`, the leader's reads of one shard's tables hang, and a plain `dump
--timeout 5s` should end within 30 s, with or without an error. `control` traces the node and hangs
nothing. Needs strace.
"""

import os
import subprocess
import sys
import time

from rig import TMP, Cluster, cleanup, fill, kill, lines, need, put, run, spawn, verdict, within

WAIT_S = int(os.environ.get("WAIT_S", 30))
cluster, out = Cluster("--memory", "16MiB").form(), TMP / "out"


def hang(node: int, files: list) -> None:
    faults = [
        "-e",
        "inject=preadv2:error=EAGAIN",
        "-e",
        "inject=read,pread64,preadv:delay_enter=600s",
    ]
    tracer = subprocess.Popen(
        ["strace", "-f", "-qq", "-o", "/dev/null", "-e", "trace=read,pread64,preadv,preadv2"]
        + faults * ("control" not in sys.argv)
        + [arg for file in files for arg in ("-P", str(file))]
        + ["-p", str(cluster.children[node].pid)]
    )
    cleanup.callback(kill, tracer)
    time.sleep(2)
    need(files and tracer.poll() is None, "the node could not be traced")


def start(*args: object) -> subprocess.Popen:
    return spawn(*args, "--addr", cluster.addr, "--timeout", "5s", stdout=out.open("wb"))


def printed() -> int:
    return out.read_bytes().count(b"\n")


def commit(count: int) -> None:
    run("apply", "--addr", cluster.addr, stdin=lines([{"ops": [put(1, "k", "v")]}] * count))


if "dump" in sys.argv:
    fill(cluster.addr, list(range(800)), 8)
    run("compact", "--addr", cluster.addr)
    time.sleep(5)
    node, due = cluster.leader(), 801
    tables = sorted((cluster.dirs[node] / "tables").iterdir())
    hang(node, [tables[len(tables) // 2]])
    child = start("dump")
else:
    node, due = 0, 11  # With follower reads, a feed prefers the first member.
    commit(1)
    child = start("watch", "--from", 0, "--follower-reads")
    need(within(10, printed), "the feed did not start")
    hang(node, list((cluster.dirs[node] / "commits").iterdir()))
    commit(10)
holds = within(WAIT_S, lambda: printed() >= due or child.poll() is not None)
state = "still waits" if child.poll() is None else f"exited with {child.returncode}"
verdict(
    holds,
    f"{child.args[1]} has printed {printed()} of {due} lines and {state}; node {cluster.leader()} "
    f"leads, node {node} was traced, and the problems are {cluster.problems()}",
)
