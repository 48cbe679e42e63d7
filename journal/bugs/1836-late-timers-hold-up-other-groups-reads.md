# 1836. One group's late timers held up other groups' reads on the same client

Status: fixed
Found by: the tester of timers and holds

**How it showed.** During a flood of timers, 3,000 users read that group through one client. Another group's median read there took 1.1 s.

**Cause.** Every read of the group waited, and kept its room in the stream's backlog meanwhile. About 1,900 filled that.

**Fix.** Only a read that finds a late key waits, by [the index](../groups/timer-index.md). A node lets 512 wait, and answers any more as unavailable at once. They look less often as they wait.

**Test.** promise/late-timers-hold-up-other-groups-reads, in which the other group's read now takes 3 ms. `a_late_timer_holds_up_only_its_key_and_a_stale_read_leaves_that_out` has the first part. Its readers ask for a key with no timer, so no test has more than 512 that must wait.

**Cost.** Beyond those 512, the clients' retries do the waiting.
