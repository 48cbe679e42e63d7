"""The blocks that a scan of the latest 20 reads, and the merges of a byte, for each policy.

It models one shard of the forged store by counts alone. Sizes are in flushes of 0.6 MB.
"""

import random

ROUND, SHARD, BURSTS = 14, 730, 6


def tiers(runs, window):
    """As built: twenty flushes make a run, and those are sealed together."""
    small = next((at for at, size in enumerate(runs) if size > 1), len(runs))
    open_ = next((at for at, size in enumerate(runs) if size >= window * 10 // 24), len(runs))
    return open_ if sum(runs[:open_]) >= window else small if small >= 20 else 0


def head(every):
    """So many flushes are merged into one head, until that is a window."""

    def policy(runs, window):
        small = next((at for at, size in enumerate(runs) if size > 1), len(runs))
        is_open = small < len(runs) and runs[small] < window
        return small + is_open if small >= every else 0

    return policy


def blocks(runs):
    """A conversation has one burst in each round, and a block in each run that has any."""
    phase, ages = random.random() * ROUND, []
    for turn in range(BURSTS + 2):
        ages.append(phase + (turn - 1 + random.random()) * ROUND)
    found, end = 0, 0
    ages = [age for age in ages if age >= 0][:BURSTS]
    for size in runs:
        found += any(end <= age < end + size for age in ages)
        end += size
    return found


random.seed(1)
for name, policy, window in [
    ("as built", tiers, SHARD // 10),
    ("head, every 20", head(20), SHARD // 10),
    ("head, every 8", head(8), SHARD // 10),
    ("head, every 8, of a fifth", head(8), SHARD // 5),
    ("head, every 4, of a third", head(4), SHARD // 3),
]:
    runs, merged, reads = [window] * 10, 0, []
    for _ in range(20_000):
        runs.insert(0, 1)
        if count := policy(runs, window):
            runs[:count] = [sum(runs[:count])]
            merged += runs[0]
        del runs[60:]
        reads.append(blocks(runs))
    print(f"{name}: {sum(reads) / len(reads):.2f} blocks, merged {merged / len(reads):.1f} times")
