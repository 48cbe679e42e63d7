"""When a client's reads are shed, its commits go on, in a pool as in a plain partition.

`bench` sends 3,000 commits and 90,000 reads a second, and 16 busy loops share the leader's core for
10 s. It holds if the pool's commits have a p99 within three times the plain partition's.
"""

import subprocess
import time

from pinned import PinnedPool, on, totals

from rig import kill, need, next_line, parse, run, verdict

# What `bench` prints for a percentile that fell on a failed request.
FAILED = 600_000


def trial(name: str, *groups: object) -> float:
    pool = PinnedPool(name=name)
    run("cluster", "init", pool.topology, *groups[:1])
    leader = pool.leader()
    load = pool.bench("--duration", "14s", "--rate", 3000, "--reads", 30, *groups)
    while (line := next_line(load)) and line.get("second", 0) < 2:
        pass
    loop = [*on(leader), "timeout", "10", "sh", "-c", "while :; do :; done"]
    for busy in [subprocess.Popen(loop) for _ in range(16)]:
        busy.wait()
    began = time.monotonic()
    try:
        total = totals(parse(load.communicate(timeout=60)[0].decode()))
    except subprocess.TimeoutExpired:
        kill(load)
        need(groups, "the control did not end")
        verdict(False, "the client is still busy a minute after the overload")
    pool.kill()
    print(f"{name}: {total['errors']} errors, and it ended {time.monotonic() - began:.0f} s later")
    if total["wrong"]:
        verdict(False, "wrong answers")
    need(total["errors"], "no read was shed")
    return total["p99_ms"]


plain, pooled = trial("plain"), trial("pool", "--groups", 1000)
need(plain < FAILED, "the control's commits failed")
shown = f"{pooled:.0f} ms" if pooled < FAILED else "a failure"
verdict(pooled < 3 * plain, f"the commits' p99 is {shown} in a pool, and {plain:.0f} ms outside")
