# 104. After a restore, a retry could be refused though saved, and then apply twice

Status: fixed
Found by: the tester of backups

**How it showed.** One `add` was saved, then called refused, and after a restart saved again.

**Cause.** Its `since` came from the history that the restore gave up, and lay past the head. A client with `since` leaves no
trace when it is dropped, and its high `since` then passed for proof that it was new.

**Fix.** A client whose `since` is not below its commit's `seq` is kept like one that sends none, so it leaves a trace.

**Test.** `epochs::a_commit_whose_since_is_from_a_lost_future_is_not_taken_for_new_once_it_is_forgotten`. On the old code the
retry was saved again, as seq 40002. `lose/retry-applies-twice-after-a-restore` holds.

**Cost.** None.
