"""A group keeps its receipts through a move (pool.md), and a store has room for 524,288 past names (limits.md).

100,000 devices have each saved one commit in a group of partition 0, under their own names. Eight of its
neighbours, which have one key each and no name, are moved to partition 1. A new device must then be able to
commit there. With `control` the eight come from another range.
"""

import hashlib
import itertools
import sys

from pools import Pool

from rig import call, lines, need, parse, run, verdict

NAMES, MOVES = 100_000, 8
pool = Pool(partitions=2, replicas=3, shards=64).form()
ranges = [it["positions"].split("-") for it in run("ranges", *pool.at) if it["partition"] == 0]


def groups_in(positions: list[str], stem: str, count: int) -> list[str]:
    names = (f"{stem}{n}" for n in itertools.count())
    first, last = positions
    inside = (it for it in names if first <= hashlib.sha256(it.encode()).hexdigest()[:12] <= last)
    return list(itertools.islice(inside, count))


def commit(group: str, device: str, number: int = 1) -> dict[str, object]:
    return {
        "group": group,
        "id": {"client": device, "n": number},
        "ops": [{"op": "put", "key": "k", "value": "v"}],
    }


[busy], native = groups_in(ranges[0], "busy", 1), pool.group_in(1)
run("apply", *pool.at, stdin=lines(commit(busy, f"device-{n}") for n in range(NAMES)))
run("apply", *pool.at, stdin=lines([commit(native, "first")]))
for group in groups_in(ranges["control" in sys.argv], "small", MOVES):
    run("put", *pool.at, "--group", group, "k", "v")
    pool.move(group, 1)
need(pool.locate(busy) == 0, "the busy group has moved")
# Names that have arrived take their room only at a later commit of the target's.
run("put", *pool.at, "--group", native, "k", "v")
answers = parse(
    call("apply", *pool.at, stdin=lines(commit(native, f"new-{n}") for n in range(20))).stdout
)
failed = [it for it in answers if "error" in it]
need(len(answers) == 20, "`apply` ended early")
verdict(
    not failed,
    f"after {MOVES} moves of one key each, {len(failed)} of 20 new names failed in a group that never moved: {failed[:1]}",
)
