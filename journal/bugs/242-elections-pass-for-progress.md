# 242. `--timeout` never ended beside a node that was elected again and again

Status: fixed
Found by: the tester of the fixes to commands and elections

**How it showed.** `cluster init` with a damaged seed waited for good.

**Cause.** The fix for 199 took a longer log for progress, and each election adds an entry.

**Fix.** It goes by the node's `seq`, its role and the figures in its own words, such as the bytes that it has fetched.

**Test.** `an_election_s_entry_is_no_progress`, which fails without the fix. `stuck/elections-pass-for-progress` exits 0.

**What failed.** The `seq` alone did not end the wait. Each try to create lasts 10 s, and nodes that quote each other's failures
nearly always had a new wording by then.

**Cost.** None.
