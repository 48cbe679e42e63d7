"""A Rust client must be able to commit on a healthy node, whatever other clients do.

Others give each commit its own client name, with `since`, as api.md advises for unary commits:
36,000 of them between two commits of the client, which are under 5 s apart. The client then commits
every 2 s. With `control` there are 20,000.
"""

import subprocess
import sys
import time

from rig import TMP, lines, need, next_line, put, run, serve, spawn, verdict

node, addr = serve(TMP / "store", "--shards", 8)
service = spawn("apply", "--addr", addr, stdin=subprocess.PIPE, stdout=subprocess.PIPE)


def ask(request):
    service.stdin.write(lines([request]).encode()), service.stdin.flush()
    return next_line(service)


def others(first, count):
    for at in range(first, first + count, 4000):
        since = run("status", "--addr", addr)[0]["seq"]
        run(
            "apply",
            "--addr",
            addr,
            stdin=lines(
                {"id": {"client": f"c{n}", "n": 1, "since": since}, "ops": [put(2, "k", "v")]}
                for n in range(at, at + 4000)
            ),
        )


def commit():
    return ask({"ops": [put(1, "k", "v")]}).get("error", "saved")


others(0, 112_000)  # so that the node's list of recent clients is pruned soon
need(commit() == "saved", "the first commit failed")
began = time.monotonic()
others(112_000, 20_000 if "control" in sys.argv else 36_000)
need(time.monotonic() - began < 4.5, "the machine is too slow: the client has opened a new stream")
outcomes = [(commit(), time.sleep(2))[0] for _ in range(10)]
ask({"get": {"shard": 1, "key": "k"}})
verdict(
    set(outcomes) == {"saved"},
    f"of ten new commits in 20 s on an idle node, {outcomes.count('unknown')} were unknown; after a read, the next is {commit()}",
)
