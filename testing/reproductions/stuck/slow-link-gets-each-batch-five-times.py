"""After a broken connection, a leader should send a follower each large batch about once, and keep
"8 MiB and one message more" in flight.

The nodes are reached through relays of 10 MB/s. Three commits of 30 MiB are on their way when the
connections are reset once. No commit is saved until they have arrived. A restart of the leader has
the same effect, and then no read is served either.
"""

import time

from throttled import ThrottledCluster, large_commit

from rig import need, spawn, verdict, within

RATE, COMMITS, MIB = 10e6, 3, 30
cluster, commit = ThrottledCluster(RATE), large_commit(MIB)
started = time.monotonic()
for _ in range(COMMITS):
    spawn("apply", "--addr", cluster.leader, "--timeout", "100s", stdin=commit.open())
    time.sleep(0.4)
is_sent = within(60, lambda: any(it.carried > 1 << 20 for it in cluster.to_followers))
need(is_sent, "no commit reached the leader")
time.sleep(1)
cluster.reset()
resumed = within(100, cluster.saves)
carried, needed = cluster.most_mib(), COMMITS * MIB
verdict(
    resumed and carried < 2 * needed,
    f"a follower was sent {carried} MiB for {needed} MiB of commits; commits stopped for "
    f"{time.monotonic() - started:.0f} s, where the link needs {(needed << 20) / RATE:.0f}",
)
