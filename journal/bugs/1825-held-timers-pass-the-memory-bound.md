# 1825. Timers of held groups take a leader past its memory bound

Status: fixed
Found by: the tester of timers and holds

**Trigger.** Plain use. Twelve held groups each have 24 values of 1 MiB. Their timers fall due together.

**How it showed.** 2 of 2 that ended. With a bound of 160 MiB, a node took 202 and 235. The puts had taken 80. A variant with ten groups of 30 values took 380 MiB on the leader. The control, with no holds, took 69. One more run was cut at 100 s, on a busy disk.

**Cause.** What a commit preserves had no weight in the queue, and 16 batches of up to 32 MiB could be under way.

**Fix.** The order stage counts the bytes that it adds to commits. Once the unsaved batches have 4 MiB of those, it begins no other. That covers timers, plain deletes and range deletes (lead 1920) alike. See [room before bytes](../storage/room.md).

**Test.** `no_batch_begins_while_unsaved_ones_have_much_that_no_caller_sent` in `pipeline/state.rs`. The script now peaks at 136 and 148 MiB of 160. The same deletes on one copy, in `crates/cli/tests/cli/memory.rs`, kept the bound before too.

**Cost.** Behind a batch that preserves over 4 MiB, the next is not begun until that is saved.
