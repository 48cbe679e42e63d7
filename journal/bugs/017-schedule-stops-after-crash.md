# 17. Scheduled backups stopped in silence after a crash

Status: fixed
Found by: the review of 5e87bd0

**How it showed.** After a crash, a failover, or a restart after an expiry, a quiet partition made no backup until someone
committed. No failure was counted.

**Cause.** The schedule read the directory as an observer, which stops at the last returned root and is stale while a later one
may have been returned. A stale copy was unfit, and an unfit beat ended with `Ok`.

**Fix.** The schedule passes a read barrier and pins the saved root (`server/src/backups/saved.rs`). A backup that loses its pin
gets its next root in the same way, and its `current_at` is the time before the barrier. A copy that cannot pass the barrier for a
whole lapse, while nobody renews the lease, counts a failure at each beat. A stale `backup --dir` that finds the place ahead of it
says that it is covered, and no longer advises `--take-over`.

**Test.** `a_quiet_store_is_backed_up_after_a_crash` and `a_quiet_partition_is_backed_up_after_a_crash_of_all_its_nodes`. With the
binary of 5e87bd0 both give up waiting for the backup. `lose/schedule-stops-after-crash` exits 0.

**Cost.** One read barrier a beat on each copy, not measured. A scheduled backup may be of a saved root that no observer shows
yet.
