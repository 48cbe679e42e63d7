"""Recovers a pool again and again under load, with interrupted commands, and checks the record.

Each round loses some of the cluster beside moves, letters, backups and a retirement. Afterward a
saved commit may be gone only if a lost partition took it in its last seconds, none that was gone is
back, and each surviving commit's letter has applied once. A restore to a quiet time must be exact.

    PYTHONPATH=testing/reproductions python testing/recoveries SEED SECONDS REPLICAS PERIOD
"""

import itertools
import random
import shutil
import signal
import subprocess
import sys
import threading
import time
from contextlib import suppress

import rig
import shardroot
from rig import TMP, call, free_addrs, kill, parse, spawn, within
from shardroot import Client, Commit, Identity, Scan

from harness.launch import three_zones, topology

SEED, SECONDS, REPLICAS, PERIOD_S = map(int, sys.argv[1:5])
BACKUP_LAG_S = PERIOD_S + 4
CATALOGUE = "catalogue"
GROUPS = [f"g{n}" for n in range(8)]
NAMED = GROUPS[:3]  # These use identities of their own.
BACKUPS = TMP / "backups"
FLAGS = ("--memory", "32MiB", "--history", f"{3 * PERIOD_S + 12}s")
FLAGS += ("--backup-to", BACKUPS, "--backup-every", f"{PERIOD_S}s")

dice, began = random.Random(SEED), time.time()
children, crews, retiring = {}, {}, set()
sent = {group: {} for group in GROUPS}  # by id: when it was saved, "unknown" or "gone"
homes = {group: set() for group in GROUPS}  # where it may have been in this round
quiet_times, record, refused, ids = [], [], set(), itertools.count()


def say(*words):
    print(f"{time.time() - began:6.1f}", *words, flush=True)


def fail(why):
    say("FAILED", why)
    for command in (("cluster", "status"), ("ranges",)):
        (TMP / command[-1]).write_text(call(*command, *at()).stdout)
    (TMP / "record").write_text("\n".join(record))
    for child in children.values():
        kill(child)
    say("kept in", shutil.copytree(TMP, TMP.parent / f"recoveries-{SEED}-{int(began)}"))
    rig.verdict_now(False, why)


def stamp(seconds):
    return time.strftime("%FT%TZ", time.gmtime(seconds))


def at():
    return "--addr", ",".join(it for p, crew in [*crews.items()] if p != CATALOGUE for it in crew)


def everyone():
    return [*itertools.chain(*crews.values())]


def partitions():
    return sorted(it for it in [*crews] if it != CATALOGUE)


def start(*addrs):
    for addr in addrs:
        with (TMP / f"{addr}.log").open("ab") as log:
            where = ("--cluster", "pool", "--dir", TMP / addr, "--listen", addr)
            children[addr] = spawn("serve", *where, *FLAGS, stderr=log)
    return list(addrs)


def lose(*addrs):
    for addr in addrs:
        children[addr].kill()
    for addr in addrs:
        children[addr].wait()
        (TMP / addr).rename(TMP / f"lost-{addr}")


def haunt():
    """Boots the lost machines whose addresses are free, for a moment. They must change nothing."""
    ghosts = []
    for disk in list(TMP.glob("lost-*")):
        if (addr := disk.name.removeprefix("lost-")) in everyone():
            shutil.rmtree(disk)
        else:
            disk.rename(TMP / addr)
            ghosts += start(addr)
    time.sleep(4)
    for addr in set(children) - set(everyone()):
        kill(children.pop(addr))
        shutil.rmtree(TMP / addr, ignore_errors=True)


def zoned(crew):
    return [f"z{n}={addr}" for n, addr in enumerate(crew)]


def write_topology():
    data = [crews[it] for it in partitions()]
    zones = three_zones([*itertools.chain(*data)] + crews[CATALOGUE])
    settings = dict(cluster="pool", replicas=REPLICAS, shards=128, catalogue=crews[CATALOGUE])
    (TMP / "pool.toml").write_text(topology(zones, data, **settings))
    return TMP / "pool.toml"


def insist(*command, nodes=(), done_if="\0"):
    """Kills the command a few times, and perhaps one of `nodes`, and then runs it to its end."""
    for _ in range(dice.randrange(4)):
        child, delay = spawn(*command), 0.02 * 40 ** dice.random()
        with suppress(subprocess.TimeoutExpired):
            if child.wait(delay) == 0:
                return
        kill(child)
        victims = [it for it in nodes if dice.random() < 0.15]
        say("  interrupted", *command[:2], f"after {delay:.2f}", *victims)
        for addr in victims:
            kill(children[addr])
            start(addr)
        time.sleep(dice.choice((0, 0, 2)))
    for _ in range(3):
        done = call(*command)
        if done.returncode == 0 or done_if in done.stdout + done.stderr:
            return
        say("  refused", *command[:2], done.stderr[-500:] or done.stdout[-500:])
        if "was last recreated or restored" in done.stderr:  # It was lost before its first backup.
            command = (*command, "--accept-data-loss")
        time.sleep(3)
    fail(f"{command[:2]} does not end")


def recreate(partition):
    crew = crews[partition] if dice.random() < 0.5 else free_addrs(len(crews[partition]))
    seeds, crews[partition] = ("--addr", ",".join(everyone())), crew
    if partition == CATALOGUE:
        start(*crew)
        return insist("cluster", "add-catalogue", "--recreate", *zoned(crew), *seeds, nodes=crew)
    place, seed = BACKUPS / f"partition-{partition}", TMP / dice.choice(crew)
    insist("restore", "--from", place, "--dir", seed, done_if="not empty")
    start(*crew)
    insist("cluster", "add-partition", "--recreate", partition, *zoned(crew), *seeds, nodes=crew)


def force(partition, survivor):
    seeds = ("--addr", ",".join(everyone()))
    command = ("cluster", "force-recover", "--partition", partition, "--accept-data-loss", *seeds)
    insist(*command, nodes=[survivor], done_if="needs no recovery")


def refill(partition, survivor):
    for n, old in enumerate(crews[partition]):
        if old != survivor:
            crews[partition][n] = new = start(*free_addrs(1))[0]
            insist("cluster", "replace", old, new, "--addr", survivor, nodes=[new])


def lose_some():
    """Gives the partitions that may have lost commits, and from when to when."""
    victims, survivors = dice.sample(list(crews), dice.choice((1, 1, 2, 2, 3))), {}
    victims = [it for it in victims[: len(crews) - 1] if children[crews[it][0]].poll() is None]
    since = time.time() - BACKUP_LAG_S
    for it in victims:
        if len(crews[it]) == 3 and dice.random() < 0.5:
            survivors[it] = dice.choice(crews[it])
            children[survivors[it]].send_signal(signal.SIGSTOP)
    time.sleep(dice.choice((0, 1, 3)))
    say("losing", victims, "but for", survivors)
    lose(*(addr for it in victims for addr in crews[it] if addr != survivors.get(it)))
    until = time.time() + 0.5
    for addr in survivors.values():
        children[addr].send_signal(signal.SIGCONT)
    time.sleep(2 * bool(survivors))
    # A recreation waits for the catalogue.
    victims.sort(key=lambda it: it != CATALOGUE and it not in survivors)
    for it in victims:
        force(it, survivors[it]) if it in survivors else recreate(it)
    for it in sorted(survivors, key=lambda it: it != CATALOGUE):
        refill(it, survivors[it])
    return set(victims), since, until


def lose_all(stop):
    since, keeps = time.time() - BACKUP_LAG_S, [it for it in crews if dice.random() < 0.5]
    spared = crews[CATALOGUE] if CATALOGUE in keeps and dice.random() < 0.6 else []
    times = [it for it in quiet_times if it[1] == partitions() and it[0] < stamp(since)]
    past = dice.choice(times) if times and dice.random() < 0.5 else None
    say("restoring", keeps, "in place", "beside the old catalogue" * bool(spared), past and past[0])
    if past:
        stop()
    lose(*set(everyone()) - set(spared))
    until = time.time() + 0.5
    for it, crew in crews.items():
        if crew != spared:
            crews[it] = start(*(crew if it in keeps else free_addrs(len(crew))))
    command = ["cluster", "restore", "--from", BACKUPS, write_topology(), "--take-over"]
    if past:
        command += ["--at", past[0]]
        refused.update(*sent.values())
        refused.difference_update(*past[3].values())
        for group, commits in sent.items():
            commits.update({it: 0 if it in past[2][group] else "gone" for it in commits})
    insist(*command, nodes=everyone(), done_if="that has ended")
    return set(crews), since, until


def write(group, ended):
    while not ended.is_set():
        with suppress(shardroot.Error), Client(at()[1], timeout=8) as client:
            while not ended.wait(0.05):
                name = f"{next(ids):08}"
                sent[group][name], asked = "unknown", time.time() - began
                try:
                    outcome = send(client, group, name)
                    sent[group][name] = time.time()
                except shardroot.Error as error:
                    outcome = error
                record.append(f"{asked:.3f} {time.time() - began:.3f} {group} {name} {outcome!r}")
                if isinstance(outcome, shardroot.Refused):
                    sent[group][name] = "gone"
                    refused.add(name)
                if isinstance(outcome, shardroot.Error):
                    break


def send(client, group, name):
    commit = Commit().add("own", name, 1).send(receiver(name), Commit().add("in", name, 1))
    identity = Identity(group, int(name)) if group in NAMED else None
    return client.group(group).commit(commit, identity)


def repeat_some():
    """Repeats the last commits that the named groups still have, which must change nothing."""
    own = read("own")
    with Client(at()[1]) as client:
        for group in NAMED:
            for name in sorted(own[group])[-3:]:
                try:
                    send(client, group, name)
                except (shardroot.Refused, shardroot.Invalid) as error:
                    fail(f"{group} has {name}, whose repeat is {error!r}")


def receiver(name):
    return GROUPS[int(name) % len(GROUPS)]


def move(ended):
    while not ended.wait(0.4):
        group, to = random.choice(GROUPS), random.choice(partitions())
        homes[group].add(to)
        call("cluster", "move", *at(), "--group", group, "--to", to, "--timeout", "2s")


def read(lane):
    found = {}
    with suppress(shardroot.Error), Client(at()[1], timeout=5) as client:
        for group in GROUPS:
            page = client.group(group).scan(Scan.prefix(lane, "", limit=100_000))
            found[group] = {it.key.decode(): it.value for it in page.entries}
        return found


def check(victims=frozenset(), since=0, until=0):
    if not within(60, lambda: read("own"), 1):
        fail("some groups are not served")
    repeat_some()
    own, lost = read("own"), 0
    for group, commits in sent.items():
        for name, fate in commits.items():
            if name in own[group] and (fate == "gone" or own[group][name] != b"1"):
                fail(f"{group} has {name} as {own[group][name]}, which was {fate}")
            if name not in own[group] and not isinstance(fate, str):
                lost += 1
                if not (since <= fate <= until and (retiring or homes[group] & victims)):
                    fail(f"{group} lost {name}, saved at {fate - began:.1f} in {homes[group]}")
            commits[name] = 0 if name in own[group] else "gone"

    def astray():
        letters = read("in") or {it: {} for it in GROUPS}
        late = [it for names in own.values() for it in names if it not in letters[receiver(it)]]
        got = [it for each in letters.values() for it in each.items()]
        if wrong := [it for it in got if it[1] != b"1" or it[0] in refused]:
            fail(f"doubled, refused or undone letters came: {len(wrong)}, as {wrong[:9]}")
        return sorted(set(late))

    if not within(100, lambda: not astray(), 1):
        fail(f"letters are missing: {astray()[:9]}")
    say("checked", sum(map(len, own.values())), "commits, and excused", lost)
    time.sleep(3)
    quiet_times.append((stamp(time.time()), partitions(), own, read("in")))
    time.sleep(2)


def reshape():
    for it in [it for it in retiring if children[crews[it][0]].poll() is not None]:
        say("retired", it)
        retiring.remove(it)
        lose(*crews.pop(it))
    if len(partitions()) < 3:
        crew, number = start(*free_addrs(REPLICAS)), next(numbers)
        insist("cluster", "add-partition", "--groups", *zoned(crew), *at(), nodes=crew)
        crews[number] = crew
    elif not retiring and dice.random() < 0.2:
        retiring.add(victim := dice.choice(partitions()))
        say("retiring", victim)
        spawn("cluster", "retire", *at(), "--partition", victim)


BACKUPS.mkdir()
numbers = itertools.count(3)
crews |= {it: start(*free_addrs(REPLICAS)) for it in range(3)} | {CATALOGUE: start(*free_addrs(3))}
rig.run("cluster", "init", write_topology(), "--groups")
time.sleep(PERIOD_S + 1)
while time.time() < began + SECONDS:
    call("cluster", "auto", *at(), "--balance", "off", "--linger", "0s")
    reshape()
    for group in GROUPS:
        homes[group] = {parse(call("locate", *at(), "--group", group).stdout)[0]["partition"]}
    ended = threading.Event()
    threads = [threading.Thread(target=write, args=(it, ended), daemon=True) for it in GROUPS]
    threads.append(threading.Thread(target=move, args=(ended,), daemon=True))

    def stop(ended=ended, threads=threads):
        ended.set()
        for thread in threads:
            thread.join()

    for thread in threads:
        thread.start()
    time.sleep(dice.uniform(2, 8))
    excuse = lose_all(stop) if dice.random() < 0.3 else lose_some()
    quiet_times[:] = [it for it in quiet_times if it[0] < stamp(excuse[1])]
    if excuse[0] == set(crews):
        stop()  # A client of the old cluster would go on with its machines.
    haunt()
    stop()
    check(*excuse)
rig.verdict_now(True, f"{next(ids)} commits")
