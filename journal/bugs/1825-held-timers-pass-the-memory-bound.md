# 1825. Timers of held groups take a leader past its memory bound

Status: open
Found by: the tester of timers and holds

**Trigger.** Plain use. Twelve held groups each have 24 values of 1 MiB. Their timers fall due together.

**How it showed.** 2 of 2 that ended. With a bound of 160 MiB, a node took 202 and 235. The puts had taken 80. A variant with ten groups of 30 values took 380 MiB on the leader. The control, with no holds, took 69. One more run was cut at 100 s, on a busy disk.

**Cause.** Fairly sure. `bearable` in `crates/groups/src/timers/timekeeper.rs` allows 24 MiB for each group's commit, and `slice` sends all groups' at once. What they preserve has no weight in the queue. Each begins a batch, and `DEPTH` in `crates/store/src/pipeline/batching.rs` lets 16 be under way.

**Fix** (not tried). Count preserved bytes toward the batches under way. Give a slice one budget for all its groups.

**Elsewhere.** Sixty plain deletes of 8 MiB values in held groups took 190 MiB.

**Test.** `promise/held-timers-pass-the-memory-bound`, which is expected to fail.
