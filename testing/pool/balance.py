"""Groups with a heavy tail of loads, which shifts. A window stands for a day."""

import math
import random
import re
import time

from traffic import Traffic

FLAGS = {"partitions": 8, "rate": 8000, "window": 20, "shifts": 4, "seed": 1, "balance": "on"}
GROUPS = 2000
# The most that one group has of a partition's mean load. No move can help with one above 1.
LARGEST = 0.6
MOVE = re.compile(r"INFO.*moving (\S+) from partition (\d+) to (\d+)")


def run(cluster, args):
    rng = random.Random(args.seed)
    cluster.flags = ["--memory=128MiB", "--history=64MiB"]
    cluster.disk_bytes = 1 << 30
    cluster.create(args.partitions, shards=256)
    settings = [f"--window={args.window}s", "--linger=5s", f"--balance={args.balance}"]
    cluster.call("cluster", "auto", *settings)
    traffic = Traffic(cluster, GROUPS)
    base = [rng.paretovariate(1) for _ in range(GROUPS)]
    for _ in range(1 + args.shifts):
        weights = [it * rng.lognormvariate(0, 1) for it in base]
        for _ in range(50):
            most = LARGEST * math.fsum(weights) / args.partitions
            weights = [min(it, most) for it in weights]
        traffic.weigh(weights)
        traffic.rate = args.rate
        peaks = [peak(traffic, args) for _ in range(3)]
        cluster.report("the hottest is within 1.25 of the mean", peaks[-1] <= 1.25, by_window=peaks)
    traffic.check()

    moves = []
    for line in sorted(it for addr in cluster.catalogue for it in lines_of(cluster, addr)):
        if found := MOVE.search(line):
            parts = [[int(end, 16) for end in part.split("-")] for part in found[1].split(",")]
            moves.append((parts, found[2], found[3]))
    returns = sum(
        any(source == target and overlap(parts, earlier) for earlier, source, _ in moves[:at])
        for at, (parts, _, target) in enumerate(moves)
    )
    cluster.report("no range goes back", not returns, moves=len(moves), returns=returns)


def peak(traffic, args):
    """The most commits that a partition answered in one window, over the mean."""
    traffic.by_partition.clear()
    time.sleep(args.window)
    counts = list(traffic.by_partition.values())
    return round(max(counts) * args.partitions / sum(counts), 2)


def lines_of(cluster, addr):
    return (cluster.logs / f"{addr}.log").read_text().splitlines()


def overlap(left, right):
    return any(a <= d and c <= b for a, b in left for c, d in right)
