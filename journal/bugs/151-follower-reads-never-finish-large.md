# 151. With follower reads, an answer that took a second to arrive never did

Status: fixed
Found by: the tester of the clients

**How it showed.** The client asked again and again until its timeout.

**Cause.** Its `Locate` waited behind the answer, so the replica passed for dead.

**Fix.** Bytes that arrive on the connection count as life, and a replica is never left for itself.

**Test.** `a_large_answer_from_a_follower_arrives_over_a_slow_link` timed out without the fix. `stuck/follower-reads-never-finish-large` exits 0.

**Cost.** A counter on each connection. A slow read is still hedged once, so the script's `get` fetched 16 MiB for 8.
