# 1982. A timer that does nothing is written and synced, even with `skip_unchanged`

Status: open
Found by: the tester of the core

**Trigger.** `delete` with `after`, on an absent key, or on one that has an earlier timer.

**How it showed.** 3 of 3. Each such commit takes a `seq`, writes a shard's log and a record, and syncs on three copies. Without `after` nothing is written. 0.6.0 writes too, but there that timer was real.

**Cause.** Sure. `amend` in `crates/store/src/pipeline/lives.rs` puts a delete of the void timer in its place, so that a retry finds a receipt, and does not look at `skip_unchanged`.

**Test.** `promise/timer-that-does-nothing-is-written-and-synced`, which is expected to fail.
