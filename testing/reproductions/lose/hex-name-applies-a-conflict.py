"""A commit that got `conflict` must not apply when it is repeated after a restart, if another was saved in between.

It does under a name of 24 hex digits with a `since`. The sync delay only widens the window. The control ends in a letter that is no hex digit.
"""

import os
import subprocess
import time

from rig import (
    TMP,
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
    stop,
    verdict,
)


def applies(name):
    node, addr = serve(TMP / name, "--shards", 4)
    run("put", "--addr", addr, "--shard", 1, "open", "no number")
    stop(node)
    one_core = ["taskset", "-c", min(os.sched_getaffinity(0))]
    node, addr = serve(TMP / name, "--fsync-delay", "800ms", wrap=one_core)
    clients = [
        spawn("apply", "--addr", addr, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
        for _ in range(4)
    ]
    for client in clients:
        client.stdin.write(b'{"ops":[]}\n')
        need(next_line(client), "a client did not connect")
    guarded = {
        "id": {"client": name, "n": 1, "since": 0},
        "ops": [{"op": "add", "shard": 1, "key": "open", "by": 1}, put(1, "paid", "100")],
    }
    # On one core, a batch needs 64 waiting commits for each batch that is being synced.
    others, later = [{"ops": [put(1, "b", "")]}] * 63, [{"ops": [put(1, "open", "0")]}] * 128
    for client, requests in zip(
        clients, ([{"ops": [put(1, "a", "")]}], [guarded], others, later), strict=False
    ):
        client.stdin.write(lines(requests).encode())
        time.sleep(0.15)
    answer, answered = next_line(clients[1]), time.monotonic()
    saved, gap = next_line(clients[3]), time.monotonic() - answered
    for child in (node, *clients):
        kill(child)
    need(
        "not a counter" in answer.get("message", "") and "seq" in saved and gap > 0.1,
        f"no later batch: {answer} {saved} {gap}",
    )
    _, addr = serve(TMP / name)
    call("apply", "--addr", addr, stdin=lines([guarded]))
    return parse(call("get", "--addr", addr, "--shard", 1, "paid").stdout)[0]["value"] is not None


need(not applies("507f1f77bcf86cd79943901x"), "the control failed")
applied = applies("507f1f77bcf86cd799439011")
verdict(not applied, f"the repeat of a conflict was {'applied' if applied else 'not applied'}")
