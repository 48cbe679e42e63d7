# 1982. A timer that does nothing is written and synced, even with `skip_unchanged`

Status: fixed
Found by: the tester of the core

**Trigger.** `delete` with `after`, on an absent key, or on one that has an earlier timer.

**How it showed.** 3 of 3. Each such commit takes a `seq`, writes a shard's log and a record, and syncs on three copies. Without `after` nothing is written. 0.6.0 writes too, but there that timer was real.

**Cause.** Sure. `amend` in `crates/store/src/pipeline/lives.rs` puts a delete of the void timer in its place, so that a retry finds a receipt, and does not look at `skip_unchanged`.

**Fix.** With `skip_unchanged`, a commit that has only such timers ends as unchanged. Without it, it is still saved, as the delete of an absent key is.

**Test.** `a_timer_that_does_nothing_is_skipped_as_unchanged`.

**Cost.** None.
