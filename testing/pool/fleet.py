"""A large pool loses machines and then a zone, and grows by a tenth, with no operator."""

import collections
import contextlib
import random
import time

from cluster import ZONES, with_zones, zone_of
from traffic import Traffic

# A node takes a thread for each shard that it syncs, up to 64 in each of two pools. So hundreds of
# nodes on one machine need few shards, or they use up its process ids.
FLAGS = {"partitions": 30, "shards": 256, "groups": 100_000, "rate": 1000, "replace-after": 40}


def run(cluster, args):
    random.seed(1)
    cluster.flags = ["--memory=32MiB", "--history=4MiB"]
    crews = cluster.create(args.partitions, args.shards)
    doomed = [random.choice(crew) for crew in random.sample(crews, round(0.12 * len(crews)))]
    spares = [cluster.start(zone) for zone in (*ZONES, *map(zone_of, doomed))]
    cluster.call("cluster", "spare", "add", *with_zones(spares))
    cluster.call("cluster", "auto", f"--replace-after={args.replace_after}s", "--linger=30s")
    traffic = Traffic(cluster, args.groups)
    with metered(cluster, "it is filled"):
        traffic.send(traffic.groups)
        traffic.rest()
    idle(cluster)

    traffic.rate = args.rate
    with metered(cluster, "4% of the machines die"):
        kill(cluster, doomed)
    with metered(cluster, "a zone is cut off"):
        cut(cluster, args.replace_after)
    with metered(cluster, "it grows"):
        grow(cluster, len(crews), max(1, len(crews) // 10))
    traffic.check()
    idle(cluster)


@contextlib.contextmanager
def metered(cluster, phase):
    began, before = time.monotonic(), cluster.cpu_seconds(cluster.catalogue)
    yield
    cores = (cluster.cpu_seconds(cluster.catalogue) - before) / (time.monotonic() - began)
    cluster.report(
        f"the catalogue needs under a core while {phase}",
        cores < 1,
        cores=round(cores, 3),
        threads=cluster.threads(),
    )


def idle(cluster):
    # Checkpoints follow the last commit, and gossip the last change of the map.
    time.sleep(45)
    before = cluster.files()
    with metered(cluster, "it is idle"):
        time.sleep(25)
    changed = sorted(cluster.files() ^ before)
    is_met = bool(before) and not changed
    cluster.report("an idle pool writes nothing", is_met, files=len(before), changed=changed[:4])


def members(status):
    crews = [*(it["nodes"] for it in status["partitions"]), status["catalogue"]]
    return {node["addr"] for crew in crews for node in crew}


def kill(cluster, doomed):
    before = members(cluster.status())
    for addr in doomed:
        cluster.kill(addr)
    seconds = cluster.wait("spares take over", lambda status: status["healthy"])
    gone = before - members(cluster.status())
    cluster.report(
        "just the dead are replaced", gone == set(doomed), nodes=len(gone), seconds=seconds
    )


def cut(cluster, replace_after):
    status = cluster.status()
    cluster.cut(next(int(it["zone"][1]) for it in status["catalogue"] if it["role"] == "leader"))
    braked = cluster.wait("the brakes hold", lambda status: status["auto"]["braked"])
    time.sleep(1.5 * replace_after)
    cluster.heal()
    healed = cluster.wait("the zone returns", lambda status: status["healthy"])
    is_same = members(cluster.status()) == members(status)
    cluster.report("no node of that zone is replaced", is_same, braked_s=braked, healed_s=healed)


def grow(cluster, old, new):
    began = time.monotonic()
    for crew in [[cluster.start(zone) for zone in ZONES] for _ in range(new)]:
        cluster.call("cluster", "add-partition", "--groups", *with_zones(crew))
    while True:
        ranges, shares = cluster.call("ranges"), collections.Counter()
        for it in (it for it in ranges if it["state"] == "owned"):
            for first, last in (part.split("-") for part in it["positions"].split(",")):
                shares[it["partition"]] += (int(last, 16) - int(first, 16)) * (old + new) / 2**48
        least = min(shares[partition] for partition in range(old, old + new))
        is_full = least > 0.85 and all(it["state"] == "owned" for it in ranges)
        seconds = round(time.monotonic() - began)
        if is_full or seconds > 600:
            figures = {"least": round(least, 2), "most": round(max(shares.values()), 2)}
            return cluster.report("new partitions fill", is_full, **figures, seconds=seconds)
        time.sleep(5)
