# 142. With `--carry-limit 0`, a follower that was away never caught up

Status: fixed
Found by: the tester of replication

**How it showed.** At 600 commits/s it was still 3,500 commits behind after 41 s.

**Cause.** The settle stage synced each batch's logs before it took the next. A leader makes batches as fast as that allows, so a
follower could not gain.

**Fix.** The stage takes all waiting batches, and syncs each log once.

**Test.** `replay::batches_that_wait_together_share_the_syncs_of_their_logs`: 100 syncs for 100 batches on the old code.
`stuck/uncarried-follower-never-catches-up` holds.

**Cost.** A failed sync refuses all the batches that shared it. Speed was not measured.
