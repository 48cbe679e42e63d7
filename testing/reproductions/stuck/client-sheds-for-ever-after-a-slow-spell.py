"""Twice a second a service fans one message of 10 kB out to 100 inboxes, which its pool saves with ease.
Its link is slow until the client first refuses a commit as overloaded, and for three seconds more. Then
the link is fast again, and the same load must be saved again.
"""

import isolation

isolation.isolate(network=True)

import asyncio
import os
import sys
import time

from pools import Pool

from rig import need, system, verdict
from shardroot import AsyncClient, Commit, Error

FAN, EVERY, VALUE = 100, 0.5, os.urandom(10_000)
system("ip", "link", "set", "lo", "up", "mtu", 1500)
pool = Pool("--fsync-delay", "3ms", partitions=1, replicas=3).form()
# Only this process's sockets have this group, so only its own packets are slowed.
os.setegid(61000)
rule = "meta skgid 61000 meta priority set 0x10001;"
system("nft", f"table ip slow {{ chain o {{ type filter hook output priority 0; {rule} }}; }}")


async def fan_out(group):
    began, commits = time.monotonic(), [Commit().put(f"u/{n}", "last", VALUE) for n in range(FAN)]
    results = await asyncio.gather(*map(group.commit, commits), return_exceptions=True)
    return [str(it) for it in results if isinstance(it, Error)], time.monotonic() - began


async def load(client, seconds):
    """Gives a task for each round."""
    rounds = []
    for _ in range(int(seconds / EVERY)):
        rounds.append(asyncio.create_task(fan_out(client.group("acme"))))
        await asyncio.sleep(EVERY)
    return rounds


async def failures(rounds):
    return [it for errors, _ in await asyncio.gather(*rounds) for it in errors]


async def slow_spell(client):
    system("tc", "qdisc", "add", "dev", "lo", "root", "handle", "1:", "htb")
    system(
        "tc", "class", "add", "dev", "lo", "parent", "1:", "classid", "1:1", "htb", "rate", "8mbit"
    )
    rounds = []
    while not any(it.done() and it.result()[0] for it in rounds):
        need(len(rounds) < 80, "the slow link is no overload")
        rounds += await load(client, EVERY)
    rounds += await load(client, 3)
    system(
        "tc",
        "class",
        "change",
        "dev",
        "lo",
        "classid",
        "1:1",
        "htb",
        "rate",
        "20gbit",
        "burst",
        "10m",
        "cburst",
        "10m",
    )
    return rounds


async def main():
    client, fresh = AsyncClient(pool.at[1]), AsyncClient(pool.at[1])
    need(not await failures(await load(client, 4)), "the load fails before the fault")
    slow = await (load(client, 8) if "control" in sys.argv else slow_spell(client))
    await load(client, 30)
    need(all(it.done() for it in slow), "commits of the slow spell still wait")
    ours, theirs = await asyncio.gather(load(client, 10), load(fresh, 10))
    need(not await failures(theirs), "a new client fails too")
    errors, waits = await failures(ours), sorted(it.result()[1] for it in theirs)
    figure = f"30 to 40 s after a spell of {len(slow) * EVERY} s, {len(errors)} of {FAN * len(ours)} commits fail"
    return (
        not errors,
        f"{figure}. A new client saves each {FAN} in {waits[len(waits) // 2]:.3f} s. {errors[:1]}",
    )


verdict(*asyncio.run(main()))
