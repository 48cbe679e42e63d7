"""A sole survivor commits only once a second node has caught up (failures.md).

The catalogue was forced to recover on one node. A change of `cluster auto` must be refused, since
that disk alone would have it. The settings can still be read, and changed once a second node votes.
"""

import shutil

from pools import Pool

from rig import call, need, run, verdict, within

pool = Pool(partitions=1).form()
pool.kill(2, 3)
off = f"--off={','.join(pool.addrs[2:4])}"
force = "cluster", "force-recover", "--partition", "catalogue", "--accept-data-loss", off
need(within(30, lambda: not call(*force, *pool.at).returncode, 0.5), "no recovery")
auto = "cluster", "auto", *pool.at
before = run(*auto)
done = call(*auto, "--linger", "9h")
if not done.returncode or run(*auto) != before:
    verdict(False, f"one copy took the change: {done.stdout}")
shutil.rmtree(pool.dirs[2])
pool.start(2)
is_taken = within(60, lambda: not call(*auto, "--linger", "9h").returncode, 0.5)
verdict(is_taken, f"one copy says {done.stderr.strip()}; two take it: {is_taken}")
