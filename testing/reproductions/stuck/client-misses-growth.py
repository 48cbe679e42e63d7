"""A client that met its partition as one node should learn of the two that `add-replicas` brings,
and so outlive the first.

The partition's first growth is abandoned, as the manual allows, and the clients start after that.
One commits all through the second growth, one reads, and two are idle. It needs the Python client.
"""

import subprocess
from collections.abc import Callable
from contextlib import suppress

import shardroot
from rig import (
    TMP,
    Json,
    await_listening,
    cleanup,
    free_addrs,
    kill,
    lines,
    need,
    next_line,
    put,
    run,
    serve,
    spawn,
    verdict,
    within,
)

first, *others = free_addrs(5)
node, _ = serve(TMP / "first", "--shards", 8, listen=first)


def blank(addr, *flags):
    return spawn("serve", "--cluster", "c", "--dir", TMP / addr[-5:], "--listen", addr, *flags)


def grow(pair):
    return (
        "cluster",
        "add-replicas",
        "--addr",
        first,
        f"west={pair[0]}",
        f"north={pair[1]}",
    )


def members():
    return len(run("status", "--addr", first)[0]["nodes"])


slow = [blank(addr, "--fsync-delay", "3s") for addr in others[:2]]
await_listening(*others[:2])
slow.append(spawn(*grow(others[:2])))
need(within(20, lambda: members() == 3), "the first growth did not begin")
for child in slow:
    kill(child)
run("cluster", "add-replicas", "--addr", first, "--abandon")
need(within(10, lambda: members() == 1), "the first growth was not abandoned")


def command_line(request: Json) -> Callable[[], bool]:
    child = spawn(
        "apply", "--addr", first, "--timeout", "10s", stdin=subprocess.PIPE, stdout=subprocess.PIPE
    )

    def ask() -> bool:
        child.stdin.write(lines([request]).encode())
        child.stdin.flush()
        return "error" not in (next_line(child) or {"error": "it ended"})

    return ask


def python() -> bool:
    with suppress(shardroot.Error):
        return bool(client.commit(shardroot.Commit().put(1, "k", "v")))
    return False


client, write = (
    cleanup.enter_context(shardroot.Client(first, timeout=10)),
    {"ops": [put(1, "k", "v")]},
)
busy = {
    "Rust, committing": command_line(write),
    "Rust, reading": command_line({"get": {"shard": 1, "key": "k"}}),
}
clients = busy | {"Rust, idle": command_line(write), "Python, idle": python}
need(all(ask() for ask in clients.values()), "a client failed at the start")
for addr in others[2:]:
    blank(addr)
growth = spawn(*grow(others[2:]))


def keep_busy():
    return need(all(ask() for ask in busy.values()), "a client failed during the growth")


need(
    within(60, lambda: keep_busy() or growth.poll() is not None) and growth.returncode == 0,
    "it did not grow",
)
within(5, keep_busy)
kill(node)
run("put", "--addr", others[2], "--shard", 1, "k", "v")
lost = [name for name, ask in clients.items() if not ask()]
verdict(not lost, f"the two new nodes take commits; clients that cannot find them: {lost}")
