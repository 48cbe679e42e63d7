# 166. A sole voter's clean stop left commits applied and unanswered

Status: fixed
Found by: the tester of replication

**How it showed.** At each SIGTERM under load, 3 to 32 commits were applied and their callers were not told.

**Cause.** A replica relied on its handover to answer what it had taken, and stopped at once if there was no heir.

**Fix.** A sole voter answers its callers before its store closes, as a lone node does. Any other leader with no heir stops ordering, and waits up to
2 s for the answers.

**Test.** `fleet::seats::a_sole_voter_answers_the_commit_that_it_has_taken_before_it_stops`: without the fix the put timed out. The reproduction
holds.

**What failed.** Nothing was tried before this.

**Cost.** A leader with no heir and no quorum takes up to 2 s longer to stop.
