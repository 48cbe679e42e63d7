"""Impatient Python callers for `libraries.py`, which has the form of what they print."""

import asyncio
import itertools
import json
import random
import sys
import time

import shardroot as sr

addrs, groups, seconds = sys.argv[1], json.loads(sys.argv[2]), float(sys.argv[3])


async def ask(client, commit, identity):
    try:
        return ["saved", (await client.commit(commit, identity)).seq], None
    except sr.Error as error:
        return [type(error).__name__.lower(), str(error)], getattr(error, "identity", None)


async def caller(name, client, patient, kind):
    ends, late = time.monotonic() + seconds, []

    async def find_out(line, to, commit, identity, pause):
        await asyncio.sleep(pause)
        if identity:
            line["again"], _ = await ask(to, commit, identity)
        print(json.dumps(line))

    for n in itertools.takewhile(lambda _: time.monotonic() < ends, itertools.count(1)):
        group = random.choice(groups)
        own, other = (it.group(group) if group else it.partition(1) for it in (client, patient))
        lane, fails = (name if group else 7), kind != "bare" and random.random() < 0.1
        commit = sr.Commit().append(lane, f"{name}/", str(n))
        if fails:
            commit.if_present(lane, "never")
        try:
            identity = await own.identity(name, n) if kind == "born" else None
        except sr.Unavailable:
            continue
        identity = sr.Identity(name, n) if kind == "bare" else identity
        try:
            patience = random.choice([None, None, random.uniform(0, 0.005)])
            first, handed = await asyncio.wait_for(ask(own, commit, identity), patience)
        except TimeoutError:
            first, handed = ["cancelled", ""], None
        again = handed or (identity if first[0] != "cancelled" and n % 5 == 0 else None)
        line = dict(name=name, group=group, n=n, fails=fails, first=first)
        pause = random.choice([0, random.uniform(0, 4)])
        late.append(asyncio.create_task(find_out(line, other, commit, again, pause)))
        await asyncio.sleep(random.choice([0, 0, 0.1]))
    await asyncio.gather(*late)


async def main():
    patient = sr.AsyncClient(addrs, timeout=60)
    clients = [sr.AsyncClient(addrs, timeout=it) for it in (0.01, 0.1, 2)]
    callers = itertools.product(enumerate(clients), ("none", "bare", "born"))
    await asyncio.gather(*(caller(f"py{n}{kind}", it, patient, kind) for (n, it), kind in callers))


asyncio.run(main())
