# 1905. A restore to before a move brought back a message that had disappeared

Status: fixed
Found by: the tester of the timers' fixes

**How it showed.** A message's group moved, and the message expired at the target. After a restore to a moment before the move, it was read 10 s after its deadline.

**Cause.** The clock went on from the source's last backup. A quiet or retired partition makes no new one, so that stood at about the move.

**Fix.** The clock also counts that backup's age, as `leases/ages` has it for prunes. That goes by monotonic clocks, so no key goes early, and a retired partition's backups age too.

The lease's time, or what another partition's clock has gained, would each have rested on wall clocks.

**Test.** `the_clock_of_a_quiet_store_counts_on_to_the_last_backup_that_found_it_unchanged`, and wrong/restore-after-a-move-brings-back-an-expired-message.

**Cost.** A restore reads one more note. The time since that was last written is lost, as the time since the newest backup is.
