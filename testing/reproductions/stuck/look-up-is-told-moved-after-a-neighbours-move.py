"""P333: after `Unknown`, `commit(commit, error.identity)` on any client finds out what happened.

Python callers with bare identities time out on a slow disk, while another group of their range moves
away. Their own group stays. Once all is quiet, each look-up must get a receipt or be refused.
With `control` no group moves.
"""

import itertools
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from hashlib import sha256

from pools import Pool

from rig import TMP, cleanup, need, stop, verdict
from shardroot import Client, Commit, Identity, Refused, Unknown

pool = Pool().form()
names = (f"g{n}" for n in itertools.count())
name, neighbour = itertools.islice((it for it in names if sha256(it.encode()).digest()[0] == 0), 2)
source = pool.locate(name)
commit, numbers, unknown, is_over = Commit().put("", "k", "v"), itertools.count(), [], False


def talk() -> None:
    """Each call has a new client, so that none waits for an earlier one, and some meet the seal."""
    while not is_over:
        try:
            with Client(pool.at[1], timeout=0.1) as hasty:
                hasty.group(name).commit(commit, Identity(f"api-{next(numbers)}", 1))
        except Unknown as error:
            unknown.append(error.identity)


def look_up(identity) -> str | None:
    try:
        with Client(pool.at[1], timeout=5) as client:
            client.group(name).commit(commit, identity)
    except Refused:
        pass
    except Unknown as error:
        return str(error)


slow = "-e", "trace=fdatasync", "-e", "inject=fdatasync:delay_exit=150000"
tracer = cleanup.start(
    ["strace", "-fqo", TMP / "trace", *slow, "-p", str(pool.children[source].pid)]
)
with ThreadPoolExecutor(4) as threads:
    for _ in range(4):
        threads.submit(talk)
    try:
        time.sleep(2) if "control" in sys.argv else pool.move(neighbour, 1 - source)
    finally:
        is_over = True
stop(tracer)
need(unknown, "no commit ended as unknown")
Client(pool.at[1]).group(name).commit(commit)
with ThreadPoolExecutor(16) as threads:
    left = list(filter(None, threads.map(look_up, unknown)))
verdict(not left, f"{len(left)} of {len(unknown)} look-ups stay unknown {left[:1]}")
