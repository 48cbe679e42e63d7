# 1800. A snapshot of a pool with scattered ranges failed as `too_old`

Status: fixed
Found by: the tester of the pool

**How it showed.** The positions that a snapshot still lacked lay in 11,000 stretches. Every resumed feed failed.

**Cause.** Each partition was asked about all of those, and a node takes 256 KiB.

**Fix.** Beyond 4,096 stretches the look asks about their hull. The dump then names only what that partition serves and the feed lacks, and no more than 4,096 stretches. The feed already asks again after each dump.
A hull for the dump too would not do: it ends at 256 MB, which could be the same unwanted ranges each time.

**Test.** `a_request_holds_positions_however_scattered`, and stuck/snapshot-of-a-scattered-pool-fails, which is too slow for CI.

**Cost.** None.
