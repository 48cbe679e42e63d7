"""Known fault K23. Once `cluster status --check` passes, a partition must ride out a power cut in which
one disk is lost, with no operator (failures.md).

The catalogue is forced to recover, and gets its two other nodes back. The cut comes as soon as the
check passes. The window is up to 10 s, so this tries three times. With `control` it comes 12 s later.
"""

import shutil
import sys
import time

from pools import Pool

from rig import call, need, run, verdict, within

pool = Pool(partitions=1, replicas=3).form()
group = *pool.at, "--group", "acme"


def is_healthy() -> bool:
    return call("cluster", "status", *pool.at, "--check").returncode == 0


def empty(*nodes: int) -> None:
    for n in nodes:
        shutil.rmtree(pool.dirs[n])


run("put", *group, "k", "v")
for attempt in range(1 if "control" in sys.argv else 3):
    need(within(60, is_healthy, 0.2), "not healthy")
    pool.kill(4, 5)
    empty(4, 5)
    force = "cluster", "force-recover", "--partition=catalogue", "--accept-data-loss"
    force += ("--addr", pool.addrs[3], f"--off={','.join(pool.addrs[4:])}")
    need(within(60, lambda: not call(*force).returncode, 0.3), "no recovery")
    recovered = time.monotonic()
    pool.start(4, 5)
    need(within(60, is_healthy, 0.1), "the check does not pass")
    passed = time.monotonic() - recovered
    time.sleep(12 * ("control" in sys.argv))
    pool.kill(0, 1, 2)
    empty(2)
    pool.start(0, 1, 2)
    if call("get", *group, "k", "--timeout", "40s").returncode:
        asks = "`cluster confirm" in call("cluster", "status", *pool.at).stdout
        verdict(
            False,
            f"the check passed {passed:.1f} s after the recovery; the partition is "
            f"down for 40 s, and asks for `cluster confirm`: {asks}",
        )
verdict(True, "the partition came back by itself")
