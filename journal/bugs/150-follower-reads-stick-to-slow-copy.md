# 150. With follower reads, dumps, proofs and feeds failed while one member lagged

Status: fixed
Found by: the tester of the clients

**How it showed.** They failed after the whole timeout, though two copies were well.

**Cause.** Each retry preferred the first member again.

**Fix.** Each refusal moves on to the next member.

**Test.** `long_reads_leave_a_follower_that_lags` timed out without the fix. `stuck/follower-reads-stick-to-slow-copy` exits 0.

**Cost.** None known; not measured.
