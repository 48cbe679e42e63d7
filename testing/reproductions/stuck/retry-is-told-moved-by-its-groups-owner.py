"""A retry under your own identity gets its receipt or is refused, after a move too (clients.md).

Callers with bare identities time out during the pause of a group's move, and go on with their next
numbers. Later each repeats its unknown commit, on a healthy pool. None may stay unknown.
With `control` they repeat it before they go on.
"""

import itertools
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from pools import Pool

from rig import call, lines, need, parse, spawn, verdict
from shardroot import Client, Commit, Identity, Unknown

pool = Pool().form()
name, numbers, unknown = pool.group_in(0), itertools.count(), []
hasty = Client(pool.at[1], timeout=0.05).group(name)


def talk(mover) -> None:
    """A name lasts until it times out, since these small nodes remember only 32,768."""
    caller, number = f"api-{next(numbers)}", 1
    while mover.poll() is None:
        try:
            hasty.commit(Commit().put("", "k", "v"), Identity(caller, number))
            number += 1
        except Unknown:
            unknown.append((caller, number))
            caller, number = f"api-{next(numbers)}", 1


def send(ahead: int) -> list[dict]:
    commit = {"group": name, "ops": [{"op": "put", "lane": "", "key": "k", "value": "v"}]}
    text = lines(commit | {"id": {"client": it, "n": n + ahead}} for it, n in unknown)
    return parse(call("apply", *pool.at, "--timeout", "5s", stdin=text).stdout)


for target in 1, 0, 1, 0:
    mover = spawn("cluster", "move", *pool.at, "--group", name, "--to", target)
    with ThreadPoolExecutor(8) as threads:
        threads.map(talk, [mover] * 8)
        # A slow target makes the pause outlast the callers' timeout.
        while mover.poll() is None:
            pool.children[target].send_signal(signal.SIGSTOP)
            time.sleep(0.06)
            pool.children[target].send_signal(signal.SIGCONT)
            time.sleep(0.005)
    need(mover.returncode == 0, "a move failed")
need(unknown, "no commit ended as unknown")
if "control" not in sys.argv:
    unsaved = [it for it in send(1) if "root" not in it]
    need(not unsaved, f"the group is not served: {unsaved[:1]}")
left = [it["message"] for it in send(0) if it.get("error") == "unknown"]
verdict(not left, f"{len(left)} of {len(unknown)} repeats stay unknown {left[:1]}")
