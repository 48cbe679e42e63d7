# 163. A follower that failed every read said `SERVING`

Status: fixed
Found by: the tester of the clients

**How it showed.** It lagged on a slow disk, and a balancer would have kept sending to it.

**Cause.** Health went by the role.

**Fix.** Health and `/readyz` need a read barrier within the last second, and no stall.

**Test.** `a_follower_is_not_ready_while_it_fails_its_reads_or_has_stalled` stayed `SERVING` without the fix.
`promise/health-serving-while-reads-fail` exits 0.

**Cost.** A check may wait for a barrier.
