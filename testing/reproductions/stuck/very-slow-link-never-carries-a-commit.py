"""A link that is slow but moving should carry a large commit in the end, so that the commits behind
it go on.

The nodes are reached through relays of 400 kB/s, as through a TCP proxy on a throttled link. One
commit has 4 MiB, which takes 11 s.
"""

import time

from throttled import ThrottledCluster, large_commit

from rig import need, spawn, verdict, within

RATE, MIB = 400e3, 4
cluster, commit = ThrottledCluster(RATE), large_commit(MIB)
started = time.monotonic()
spawn("apply", "--addr", cluster.leader, "--timeout", "60s", stdin=commit.open())
is_sent = within(60, lambda: any(it.carried > 1 << 18 for it in cluster.to_followers))
need(is_sent, "the commit did not reach the leader")
resumed = within(70, cluster.saves)
verdict(
    resumed,
    f"commits {'resumed' if resumed else 'are still stopped'} after {time.monotonic() - started:.0f} s; "
    f"a follower was sent {cluster.most_mib()} MiB for a commit of {MIB}",
)
