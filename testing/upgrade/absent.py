"""An upgrade in which one copy of three is away, so that two releases must make a majority."""

import random
import re
import time
from typing import NoReturn

from mixed import NEW, OLD, PATIENCE_S, Mixed, Node, expect, run, say
from traffic import Traffic

import rig
from rig import within

HISTORY_S = 15


def upgrade(node: Node) -> None:
    node.kill()
    node.start(NEW)
    say("upgraded", node.addr)


def take_away(pool: Mixed, node: Node) -> None:
    """Until it has lost its vote, a second node's restart would be two faults at once."""

    def demotions() -> int:
        words = rf'"{node.addr}", zone: \S+ }}, voter: false, was_voter: false'
        return len(re.findall(words, pool.logs()))

    before = demotions()
    node.kill()
    say("away", node.addr)
    expect(within(PATIENCE_S, lambda: demotions() > before, 0.2), "it keeps its vote")


def play(seed: int) -> NoReturn:
    dice, pool = random.Random(seed), Mixed(has_lone=False, history_s=HISTORY_S)
    traffic = Traffic(pool, seed)
    pool.await_backups()
    for crew in dice.sample([pool.catalogue, *pool.partitions], 3):
        laggard, first, second = dice.sample(crew, 3)
        take_away(pool, laggard)
        traffic.await_progress()
        upgrade(first)
        traffic.await_progress()

        # It misses more than the logs keep, and comes back as the new release on its old disk.
        is_partition, images = crew is not pool.catalogue, laggard.images()
        if is_partition:
            # A log is dropped whole, some time after it has been closed.
            for wait_s in (HISTORY_S + 2, 2):
                run(OLD, "compact", *traffic.flags, "--partition", pool.partitions.index(crew))
                time.sleep(wait_s)
        upgrade(laggard)
        pool.await_health()
        expect(laggard.images() > images or not is_partition, "it has fetched no image")

        # The old node and the laggard carry on alone, and then the two new ones do.
        for away in (first, second):
            away.kill()
            say("away", away.addr)
            traffic.await_progress()
            away.start(NEW)
            pool.await_health()
            pool.check_while_mixed()
    pool.await_rise()
    traffic.await_progress()
    traffic.stop()
    traffic.check()
    pool.end()
    rig.verdict_now(True, traffic.summary())
