"""`load` must not say that it loaded lines which it has misread (importing.md).

Each import has one field that is misspelled, or in other letter case. `apply` refuses the same
mistakes. The load must fail, or do what the line means. With `control` all are spelled rightly.
"""

import sys
import time

from pools import Pool

from rig import call, lines, run, verdict

pool, is_control = Pool(partitions=1).form(), "control" in sys.argv
faults = []


def load(group: str, right: str, wrong: str, fields: dict) -> bool:
    line = {(it if is_control or it != right else wrong): value for it, value in fields.items()}
    return call("load", *pool.at, "--group", group, stdin=lines([line])).returncode == 0


def get(group: str) -> str | None:
    return run("get", *pool.at, "--group", group, "--lane", "c/9", "m/1")[0]["value"]


message = {"lane": "c/9", "key": "m/1", "value": "hi"}
if load("a", "lane", "Lane", message) and get("a") != "hi":
    faults.append("with `Lane` the message is not in its chat")
if load("b", "expire_after", "expires_after", message | {"expire_after": "1s"}):
    time.sleep(3)
    if get("b") is not None:
        faults.append("with `expires_after` it never disappears")
if load("c", "age_s", "age", message | {"age_s": 86400}):
    last = run("dump", *pool.at, "--group", "c", "--ages")[-1]
    if last["age_s"] < 80000:
        faults.append("with `age` it counts as new")
verdict(not faults, f"`load` exits 0, but {'; '.join(faults)}" if faults else "no line was misread")
