"""A saved commit should end with a receipt or as `Unknown`, and never with an error that says it
was not applied (python.md). That should hold in a process that forks workers, as
`multiprocessing` does. These workers use no client at all. Nor should the client stop working while
its node is well.

Six threads share a client. Of ten commits, four have a condition that fails and one names no shard.
After a timeout the client is replaced. It is a race, so it forks for up to 90 s. It needs the
Python client. With `control` each worker is a new program, not a fork.
"""

import os
import random
import shutil
import signal
import sys
import threading
import time
from collections import Counter
from contextlib import suppress
from itertools import count

import shardroot
from rig import TMP, lines, run, serve, system, verdict, within

node, addr = serve(TMP / "store", "--shards", 8, "--fsync-delay", "2ms")
numbers, deadline = count(), time.monotonic() + 90
denied: dict[str, str] = {}  # sound commits that were said not to be applied


def send(client: shardroot.Client, is_over: threading.Event) -> None:
    while not is_over.wait(0.002):
        key, planned = (
            str(next(numbers)),
            random.choice([None] * 5 + [shardroot.Conflict] * 4 + [shardroot.Invalid]),
        )
        commit = shardroot.Commit().add(99 if planned is shardroot.Invalid else 1, key, 1)
        try:
            client.commit(
                commit.if_present(2, f"absent/{key}") if planned is shardroot.Conflict else commit
            )
        except shardroot.Unknown:
            is_over.set()
        except shardroot.Error as error:
            if type(error) is not planned:
                denied[key] = type(error).__name__
                is_over.set()


def start_worker() -> None:
    if sys.argv[1:] == ["control"]:
        system("sleep", 0.01)
    elif pid := os.fork():
        os.waitpid(pid, 0)
    else:
        signal.alarm(1)
        time.sleep(0.01)
        os._exit(0)


def give_up() -> None:
    print("cannot tell: gRPC hung after a fork", flush=True)
    node.kill()
    shutil.rmtree(TMP, ignore_errors=True)
    os._exit(2)


watchdog = threading.Timer(110, give_up)
watchdog.daemon = True
watchdog.start()


def answers(client: shardroot.Client) -> bool:
    with suppress(shardroot.Error):
        return bool(client.info())
    return False


workers, clients, broken, wrong = 0, 0, 0, Counter[str]()
while not wrong and time.monotonic() < deadline:
    clients += 1
    with shardroot.Client(addr, timeout=0.25) as client:
        is_over = threading.Event()
        threads = [threading.Thread(target=send, args=(client, is_over)) for _ in range(6)]
        for thread in threads:
            thread.start()
        while not is_over.wait(0.005) and time.monotonic() < deadline:
            workers += 1
            start_worker()
        is_over.set()
        for thread in threads:
            thread.join()
        broken += not within(0.5 if broken else 5, lambda: answers(client))
    found = run(
        "apply", "--addr", addr, stdin=lines({"get": {"shard": 1, "key": key}} for key in denied)
    )
    wrong = Counter(error for error, it in zip(denied.values(), found, strict=False) if it["value"])
    denied.clear()
verdict(
    not wrong and not broken,
    f"after {workers} workers and {next(numbers)} commits, saved commits had raised {dict(wrong)}, "
    f"and {broken} of {clients} clients had stopped answering",
)
