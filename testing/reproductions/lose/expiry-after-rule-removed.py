"""Once the removal of a retention rule is saved, nothing more should expire under it, loaded keys
included.
"""

import base64
import os
import random
import subprocess
import time

from rig import TMP, Json, lines, need, next_line, put, run, serve, spawn, verdict, within

KEYS, ROUNDS = 300, 60
node, addr = serve(TMP / "store", "--shards", 8, "--memory", "64MiB", "--history", "64MiB")
pool = base64.b64encode(os.urandom(1 << 20)).decode()


def loaded(n: int) -> Json:
    """A message of 600 kB that was moved here, and is 40 days old."""
    key = f"c/9/m/{n:05}"
    old = {
        "op": "backdate",
        "shard": 0,
        "of_shard": 1,
        "first": "c/9/m/",
        "last": "c/9/m0",
        "age": "40d",
    }
    return {"ops": [put(1, key, pool[n : n + 600_000]), old]}


client = spawn("apply", "--addr", addr, stdin=subprocess.PIPE, stdout=subprocess.PIPE)


def ask(request: Json) -> Json:
    client.stdin.write(lines([request]).encode())
    client.stdin.flush()
    answer = next_line(client)
    need(answer and "error" not in answer, f"a request failed: {answer}")
    return answer


def rule(after: str | None) -> int:
    return ask({"ops": [{"op": "set_retention", "shard": 0, "keys": "c/*/m/", "after": after}]})[
        "seq"
    ]


def head() -> int:
    return ask({"reads": [{"get": {"shard": 2, "key": "none"}}]})["seq"]


for rounds in range(1, ROUNDS + 1):
    if not ask({"get": {"shard": 1, "key": f"c/9/m/{KEYS - 100:05}"}})["value"]:
        run("apply", "--addr", addr, "--in-flight", 8, stdin=lines(map(loaded, range(KEYS))))
        run("compact", "--addr", addr)
    made = rule("30d")
    need(within(20, lambda: head() > made, 0.001), "nothing expired while the rule stood")
    time.sleep(random.uniform(0.085, 0.1))  # retention commits about ten times a second
    removed = rule(None)
    time.sleep(0.3)
    if head() > removed:
        late = next(
            line
            for line in run("watch", "--addr", addr, "--from", removed, "--no-follow")
            if line.get("ops")
        )
        verdict(
            False,
            f"round {rounds}: the removal was saved as seq {removed}, and then seq {late['seq']} "
            f"deleted {len(late['ops'])} keys, the first {late['ops'][0].get('key')}",
        )
verdict(True, f"in {ROUNDS} rounds nothing expired after its rule's removal")
