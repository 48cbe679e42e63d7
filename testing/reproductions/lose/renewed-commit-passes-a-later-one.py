"""Two lines of one `apply` must apply in their order, whatever other clients do.

The first has no `id`, and the second has one. Just before them, others have saved 36,000 commits,
each under its own client name with `since`, as api.md advises for unary commits. With `control`
there are 20,000. Nothing fails.
"""

import subprocess
import sys
import time

from rig import TMP, lines, need, next_line, put, run, serve, spawn, verdict

node, addr = serve(TMP / "store", "--shards", 8)
service = spawn("apply", "--addr", addr, stdin=subprocess.PIPE, stdout=subprocess.PIPE)


def ask(*requests):
    service.stdin.write(lines(requests).encode()), service.stdin.flush()
    return [next_line(service) for _ in requests]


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


others(0, 112_000)  # so that the node's list of recent clients is pruned soon
need("error" not in ask({"ops": [put(1, "k", "first")]})[0], "the first commit failed")
began = time.monotonic()
others(112_000, 20_000 if "control" in sys.argv else 36_000)
need(time.monotonic() - began < 4.8, "the machine is too slow: the client has opened a new stream")
old, new = ask(
    {"ops": [put(1, "k", "old")]}, {"id": {"client": "app", "n": 1}, "ops": [put(1, "k", "new")]}
)
need("error" not in new, f"the second line failed: {new}")
[found] = run("apply", "--addr", addr, stdin=lines([{"get": {"shard": 1, "key": "k"}}]))
verdict(
    found["value"] == "new",
    f"line 1 (old): {old.get('error') or old['seq']}; line 2 (new): {new['seq']}; the key holds {found['value']}",
)
