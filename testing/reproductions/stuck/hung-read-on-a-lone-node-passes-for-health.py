"""A node with no peers must end a feed whose read hangs, or say that it is unwell.

A partition has `replicas = 1`, and no read of its commit log returns. `watch --timeout 5s` is
running on it, and ten commits follow. Within 30 s it should print them or end, or else `cluster
status --check` should fail. With `dump`, the reads of one shard's tables hang under a plain `dump
--timeout 5s`. With `lone`, the node is in no cluster, and `status` is asked. `control` traces the
node and hangs nothing. Needs strace.
"""

import subprocess
import sys
import time
from pathlib import Path

from rig import (
    TMP,
    call,
    cleanup,
    fill,
    free_addrs,
    kill,
    lines,
    need,
    parse,
    put,
    run,
    serve,
    spawn,
    verdict,
    within,
)

WAIT_S = 30
store, out = TMP / "store", TMP / "out"


def is_healthy() -> bool:
    if "lone" in sys.argv:
        statuses = parse(call("status", "--addr", addr).stdout)
        return [it["role"] for status in statuses for it in status["nodes"]] == ["leader"]
    return call("cluster", "status", "--addr", addr, "--check").returncode == 0


def is_traced() -> bool:
    threads = Path(f"/proc/{node.pid}/task").glob("*/status")
    try:
        return not any("TracerPid:\t0\n" in thread.read_text() for thread in threads)
    except OSError:  # A thread has ended.
        return False


def hang(files: list[Path]) -> None:
    faults = ["inject=preadv2:error=EAGAIN", "inject=read,pread64,preadv:delay_enter=600s"]
    tracer = subprocess.Popen(
        ["strace", "-f", "-qq", "-o", "/dev/null", "-e", "trace=read,pread64,preadv,preadv2"]
        + [arg for fault in faults if "control" not in sys.argv for arg in ("-e", fault)]
        + [arg for file in files for arg in ("-P", str(file))]
        + ["-p", str(node.pid)]
    )
    cleanup.callback(kill, tracer)
    need(files and within(60, is_traced), "the node could not be traced")


def start(*args: object) -> subprocess.Popen:
    return spawn(*args, "--addr", addr, "--timeout", "5s", stdout=out.open("wb"))


def printed() -> int:
    return out.read_bytes().count(b"\n")


def commit(count: int) -> None:
    run("apply", "--addr", addr, stdin=lines([{"ops": [put(1, "k", "v")]}] * count))


if "lone" in sys.argv:
    node, addr = serve(store, "--memory", "16MiB")
else:
    [addr] = free_addrs(1)
    node = spawn("serve", "--cluster", "one", "--dir", store, "--listen", addr, "--memory", "16MiB")
    (TMP / "topology.toml").write_text(
        f'cluster = "one"\nreplicas = 1\nshards = 8\n[zones]\nz = ["{addr}"]\n'
        f'[[partition]]\nnodes = ["{addr}"]\n'
    )
    run("cluster", "init", TMP / "topology.toml")
need(within(60, is_healthy), "the node did not become healthy")

if "dump" in sys.argv:
    fill(addr, list(range(800)), 8)
    run("compact", "--addr", addr)
    time.sleep(5)
    tables = sorted((store / "tables").iterdir())
    hang([tables[len(tables) // 2]])
    child, due = start("dump"), 801
else:
    commit(1)
    child, due = start("watch", "--from", 0), 11
    need(within(60, printed), "the feed did not start")
    hang(list((store / "commits").iterdir()))
    commit(10)
is_over = within(WAIT_S, lambda: printed() >= due or child.poll() is not None)
state = "still waits" if child.poll() is None else f"exited with {child.returncode}"
healthy = is_healthy()
verdict(
    is_over or not healthy,
    f"{child.args[1]} has printed {printed()} of {due} lines and {state}; "
    f"the status says {'healthy' if healthy else 'unwell'}",
)
