"""Faults of names and addresses cost a pool only seconds, and no answer. Give it a SEED for other victims.

Two groups in two partitions send each other numbered letters, and 200 more get numbered messages
that a feed each follows. Each fault in turn must leave the pool healthy within 30 s, with letters
and feeds current. Each number must come once and in order. At the end a moved copy must go.
"""

import asyncio
import random
import sys
import threading
import time
from collections import Counter

from named import NamedPool, rewrite, silence, slow_lookups

from rig import mount, run, verdict_now, within
from shardroot import AsyncClient, Commit, GroupChange, Unavailable

LIMIT_S = 30
rng = random.Random(int(sys.argv[1]) if sys.argv[1:] else 1)
pool = NamedPool()
# The limit covers 200 commits in a row, so it needs cores of its own, and a disk that nothing else stalls.
for n in pool.all:
    mount(f"n{n}", "-t", "tmpfs", "tmpfs")
pool.start().form()
pair = pool.group_in(0), pool.group_in(1)
rooms = [f"room{n}" for n in range(200)]
saved, heard, cursors = Counter(), Counter(), {}


async def follow(client, group):
    while True:
        try:
            async for batch in client.group(group).follow(cursors.get(group), lanes=["in"]):
                for event in (it for it in batch.events if isinstance(it, GroupChange)):
                    for _, op in event.ops:
                        heard[group] += 1
                        if int(op.value) != heard[group]:
                            verdict_now(False, f"{group} got {op.value}, not {heard[group]}")
                cursors[group] = batch.cursor
        except Unavailable:
            continue


async def write(client, sender, receivers):
    while True:
        for to in receivers:
            commit = Commit().put("in", "n", str(saved[to] + 1))
            await client.group(sender or to).commit(Commit().send(to, commit) if sender else commit)
            saved[to] += 1
            await asyncio.sleep(0.01)


async def load():
    client = AsyncClient(pool.at[1], timeout=4 * LIMIT_S)
    async with asyncio.TaskGroup() as tasks:
        for group in (*pair, *rooms):
            tasks.create_task(follow(client, group))
        while len(cursors) < len(pair) + len(rooms):
            await asyncio.sleep(0.1)
        for sender, to in ((pair[0], pair[1:]), (pair[1], pair[:1]), (None, rooms)):
            tasks.create_task(write(client, sender, to))


def carry_load():
    try:
        asyncio.run(load())
    except Exception as error:
        verdict_now(False, f"the load failed: {error!r}")


def swap(victim):
    other = rng.choice([n for n in pool.all if n // 3 != victim // 3])
    pool.kill(victim, other)
    pool.swap(victim, other)
    pool.start(victim, other)
    time.sleep(4)
    pool.publish()


def move_in_silence(victim):
    silence(pool.ips[victim])
    pool.kill(victim)
    pool.ips[victim] = (
        f"127.0.2.{rng.choice([n for n in range(1, 99) if f'127.0.2.{n}' not in pool.ips])}"
    )
    pool.start(victim)
    time.sleep(3)
    pool.publish()


def restart_with_slow_lookups(victim):
    slow_lookups()
    pool.kill(victim)
    pool.start(victim)


def restart_with_no_names(victim):
    rewrite("hosts", "127.0.0.1 localhost\n")
    pool.kill(victim)
    pool.start(victim)
    time.sleep(4)
    pool.publish()


def is_current():
    """Whether all that is saved in the next moment arrives."""
    before = saved.copy()
    return within(LIMIT_S, lambda: all(heard[it] > before[it] for it in (*pair, *rooms)))


threading.Thread(target=carry_load, daemon=True).start()
if not is_current():
    counts = [(sum(saved[g] for g in it), sum(heard[g] for g in it)) for it in (pair, rooms)]
    state = f"{len(cursors)} feeds are open; letters and messages, saved and heard: {counts}"
    verdict_now(False, f"with no fault, letters or feeds do not arrive: {state}")
waits = Counter()
for fault in [swap, move_in_silence, restart_with_slow_lookups, restart_with_no_names] * 2:
    partition = rng.randrange(2)
    # First a leader, and then a follower.
    victim = 3 * partition + (pool.leader(partition) + (fault.__name__ in waits)) % 3
    fault(victim)
    began = time.monotonic()
    holds = is_current() and within(LIMIT_S, pool.healthy, 0.2)
    waits[fault.__name__] = max(waits[fault.__name__], round(time.monotonic() - began))
    if not holds or waits[fault.__name__] > LIMIT_S:
        verdict_now(False, f"the pool did not get over {fault.__name__} of node {victim}: {waits}")
    slow_lookups(False)
    silence()

run("cluster", "move", *pool.at, "--group", pair[0], "--to", 1)
dropped = within(40, lambda: all(it["state"] == "owned" for it in run("ranges", *pool.at)), 0.5)
verdict_now(
    dropped and is_current(),
    f"{heard.total()} came in order, the copy {'went' if dropped else 'stays'}; seconds to recover: {dict(waits)}",
)
