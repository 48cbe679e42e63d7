"""`cluster reconcile` is always safe: with no recovery, no group is revived and no client broken.

Partition 1, which has no part in the move, pauses while a group moves from partition 2 to 0.
With `control`, the reconcile is left out.
"""

import signal
import subprocess
import sys
import threading
import time
from contextlib import suppress

from pools import Pool

from rig import need, spawn, verdict_now
from shardroot import Client, Commit, Error, Reset

pool = Pool(partitions=3)
# The target's disk is slow, which only widens the time between the seal and the take.
pool.kill(0)
pool.flags = ("--fsync-delay", "60ms")
pool.start(0)
pool.form()
resets = []


def follow():
    for batch in Client(pool.addrs[2]).follow():
        resets.extend(it for it in batch.events if isinstance(it, Reset))


def write(group, last):
    """Notes when it was last answered. Now and then it also saves a picture."""
    due = 0
    with suppress(Error):
        while len(last) == 1:
            commit = Commit()
            if time.monotonic() > due:
                commit, due = commit.put("lane", "picture", bytes(300_000)), time.monotonic() + 0.28
            group.commit(commit.add("lane", "n", 1))
            last[0] = time.monotonic()


threading.Thread(target=follow, daemon=True).start()
for round in range(12):
    name = pool.group_in(2, f"r{round}-")
    group, last = Client(pool.addrs[2]).group(name), [time.monotonic()]
    group.commit(Commit().put("lane", "k", "v"))
    threading.Thread(target=write, args=(group, last), daemon=True).start()

    pool.children[1].send_signal(signal.SIGSTOP)
    at = "--addr", pool.addrs[2]
    command = ("--version",) if "control" in sys.argv else ("cluster", "reconcile", *at)
    reconcile = spawn(*command, stdout=subprocess.PIPE)
    time.sleep(0.5)
    move = spawn("cluster", "move", *at, "--group", name, "--to", 0)
    # Commits wait once the range is sealed.
    while time.monotonic() - last[0] < 0.03 and move.poll() is None:
        time.sleep(0.002)
    pool.children[1].send_signal(signal.SIGCONT)
    said = reconcile.communicate(timeout=60)[0].decode()
    move.wait(60)
    last.append("stop")
    try:
        need(group.get("lane", "k"), "the key is gone")
    except Error as error:
        time.sleep(1)
        verdict_now(False, f"round {round}, {len(resets)} resets: {said} {error}")
verdict_now(not resets, f"12 moves, {len(resets)} resets, and no client failed")
