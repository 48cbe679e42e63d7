"""A restored timer has no more time than it had at its backup's root, and has lost only time that ran.

The clock stands still while no node runs.
"""

import shutil
import time

from pools import Pool

from rig import TMP, await_listening, call, need, run, verdict, within

LIFE_S, DOWN_S, SLACK_S = 3600, 8, 0.6
(place := TMP / "backups").mkdir()
pool = Pool("--backup-to", place, "--backup-every", "1s", partitions=1).form()
group = *pool.at, "--group", "acme"


def left() -> float:
    [timer] = (it["expire_after"] for it in run("dump", *group) if "expire_after" in it)
    return int(timer.removesuffix("ms")) / 1000


began = time.monotonic()
run("put", *group, "code", "4711", f"--expire-after={LIFE_S}s")
time.sleep(3)
most = left()
run("put", *group, "mark", "last")
backed_up = within(60, lambda: "last" in call("dump", "--from", place, "--group", "acme").stdout)
need(backed_up, "no backup")
pool.kill()
ran = time.monotonic() - began
for it in pool.dirs:
    shutil.rmtree(it)
time.sleep(DOWN_S)
pool.start(*pool.children)
await_listening(*pool.addrs)
began = time.monotonic()
run("cluster", "restore", "--from", place, pool.topology, "--take-over")
found = left()
least = LIFE_S - ran - (time.monotonic() - began)
verdict(
    least - SLACK_S <= found <= most + SLACK_S,
    f"it has {found:.1f} s left, and should have {least:.1f} to {most:.1f}",
)
