"""A client finds the leader "from any node's address", and a paused node costs only time.

A new client is given one name that lists several machines, as a headless service does. The first
accepts connections, and is frozen, or is a blank node. Python, a command for data and one for
operators must each get through. With `control` they are given a name for each machine.
"""

import signal

from named import CONTROL, PORT, NamedPool

from rig import TMP, await_listening, call, spawn, verdict
from shardroot import Client, Commit, Error

pool = NamedPool(partitions=1).start().form()
pool.lead(1)
BLANK = "127.0.1.0"  # The system may sort a name's addresses, and this stays the first.
spawn("serve", "--cluster", "named", "--dir", TMP / "blank", "--listen", f"{BLANK}:{PORT}")
await_listening(f"{BLANK}:{PORT}")
lists = {"frozen-first": pool.ips[:3], "blank-first": [BLANK, *pool.ips[1:3]]}
pool.publish("".join(f"{ip} {name}\n" for name, ips in lists.items() for ip in ips))
pool.children[0].send_signal(signal.SIGSTOP)

failures = []
for name, ips in lists.items():
    addr = ",".join(f"{it}:{PORT}" for it in (ips if CONTROL else [name]))
    try:
        Client(addr, timeout=20).group("acme").commit(Commit().add("l", "n", 1))
    except Error as error:
        failures.append(f"{name}, Python: {error}")
    for command in (
        ("put", "--group", "acme", "--lane", "l", "k", "v"),
        ("status",),
        ("ranges",),
        ("cluster", "status"),
    ):
        if not (done := call(*command, "--addr", addr)).stdout:
            failures.append(f"{name}, {command[0]}: {done.stderr[:60]}")
verdict(not failures, f"{len(failures)} of 10 did not get through {failures}")
