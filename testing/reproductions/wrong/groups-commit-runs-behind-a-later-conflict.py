"""One `apply` takes a group's lock if that is free, and in its next line requires that it has it.
The node is killed before it answers, and another client then frees the lock. The first line cannot
be saved while the second conflicts. With `control` the commit between them is of that group too.
"""

import signal
import subprocess
import sys
import time

from pools import Pool

from rig import lines, need, next_line, run, spawn, verdict

pool = Pool(partitions=1).form()
usual, group = pool.flags, ("--group", "acme")
pool.kill(0)
pool.flags = ("--fsync-delay", "1s")
pool.start(0)
caller = spawn(
    "apply", *pool.at, *group, "--timeout", "100s", stdin=subprocess.PIPE, stdout=subprocess.PIPE
)


def send(*requests):
    caller.stdin.write(lines(requests).encode())
    caller.stdin.flush()


def put(key, value, *conditions):
    return {"ops": [{"op": "put", "key": key, "value": value}], "if": conditions}


other = {} if "control" in sys.argv else {"group": "zeta"}
send(put("warm", "1"), put("warm", "1") | other)
need(all("seq" in next_line(caller, 100) for _ in range(2)), "the first commits failed")
send(put("lock", "bob"), put("lock", "ann", {"key": "lock", "absent": True}), put("x", "1") | other)
time.sleep(0.5)
caller.send_signal(signal.SIGSTOP)
pool.kill(0)
pool.flags = usual
pool.start(0)
need(
    run("get", *pool.at, *group, "--timeout", "60s", "lock")[0]["value"] == "bob",
    "the kill came too soon",
)
run("delete", *pool.at, *group, "lock")
send(put("work", "done", {"key": "lock", "value": "ann"}))
caller.send_signal(signal.SIGCONT)
_, take, _, use = (next_line(caller).get("error", "saved") for _ in range(4))
lock = run("get", *pool.at, *group, "lock")[0]["value"]
verdict((take == "saved") == (use == "saved"), f"taking: {take}, using: {use}, the lock: {lock}")
