"""A receipt means saved, and a `get` gives its own key's value. That should hold in a process that
forks workers which do as python.md says: "Make a new one after a fork".

Threads commit and read through one client, and each worker makes a client of its own and reads. At
the end every receipt is checked against the store. It is a race, so it forks for 12 s in each of up
to seven processes. It needs the Python client. With `control` the workers use no client.
"""

import os
import random
import signal
import sys
import threading
import time
from contextlib import suppress
from itertools import count

import shardroot
from rig import TMP, finish, lines, put, run, serve, verdict

SECONDS, THREADS = 12, 4
_, addr = serve(
    TMP / "store", "--shards", 8, wrap=("setpriv", "--pdeathsig", "KILL")
)  # a fork can crash this process
run(
    "apply",
    "--addr",
    addr,
    stdin=lines({"ops": [put(2, f"user{n}", f"mail of user{n}")]} for n in range(THREADS + 1)),
)
numbers, deadline = count(), time.monotonic() + SECONDS
receipts: dict[str, shardroot.Receipt] = {}
wrong: list[str] = []


def send(client: shardroot.Client, user: str, is_over: threading.Event) -> None:
    while not is_over.wait(0.001):
        key = str(next(numbers))
        try:
            if random.random() < 0.7:
                receipts[key] = client.commit(shardroot.Commit().put(1, key, "v"))
            elif (
                found := client.get(2, user)
            ) is None or found.value != f"mail of {user}".encode():
                wrong.append(f"get({user}) gave {found}")
        except Exception:
            is_over.set()


def run_worker() -> None:
    if pid := os.fork():
        os.waitpid(pid, 0)
        return
    signal.setitimer(signal.ITIMER_REAL, 0.1)
    os.dup2(os.open(os.devnull, os.O_WRONLY), 2)
    with suppress(BaseException):
        time.sleep(0.01) if sys.argv[1:] == ["control"] else shardroot.Client(addr).get(
            2, f"user{THREADS}"
        )
    os._exit(0)


def check_receipts() -> None:
    found = run(
        "apply", "--addr", addr, stdin=lines({"get": {"shard": 1, "key": key}} for key in receipts)
    )
    wrong.extend(
        f"{receipt} for a key that is {'at version ' + str(it['version']) if it['value'] else 'not in the store'}"
        for receipt, it in zip(receipts.values(), found, strict=False)
        if it.get("version") != receipt.seq
    )
    receipts.clear()


signal.alarm(SECONDS + 20)  # a fork can hang it too
workers = 0
while not wrong and time.monotonic() < deadline:
    with shardroot.Client(addr, timeout=0.25) as client:
        is_over, until = threading.Event(), time.monotonic() + 5
        threads = [
            threading.Thread(target=send, args=(client, f"user{n}", is_over))
            for n in range(THREADS)
        ]
        for thread in threads:
            thread.start()
        while not is_over.wait(0.005) and time.monotonic() < until:
            workers += 1
            run_worker()
        is_over.set()
        for thread in threads:
            thread.join()
    receipts and check_receipts()
if not wrong and (
    left := int(os.environ.get("TRIES_LEFT", 6))
):  # it is likeliest in a young process
    finish()
    signal.signal(signal.SIGTERM, signal.SIG_DFL)
    os.execve(
        sys.executable, [sys.executable, *sys.argv], os.environ | {"TRIES_LEFT": str(left - 1)}
    )
verdict(
    not wrong,
    f"{workers} workers, {next(numbers)} requests; wrong answers: {wrong[:2]}",
)
