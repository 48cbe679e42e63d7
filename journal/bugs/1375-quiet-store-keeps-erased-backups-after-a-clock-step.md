# 1375. After a clock's step, a quiet store's backups by hand never grow old

Status: fixed
Found by: the tester of the fix of 1243. Release 0.5.0 has it too

**Promise.** backup.md: a backup's age is the time that later backups have seen pass, but for one period after a reboot.

**Trigger.** A value is erased, no commit follows, and the wall clock steps by 3 s. `prune --keep-within` then kept the backup that had the value until the store next wrote.

**Cause.** A reader resumes the stopwatch of the last manifest, and counts none of a pause on which the two clocks disagree. A quiet store writes no new manifest, so each later reading had that step in it.

**Fix.** The pause between two backups' own readings also counts, by the same rule: within one boot, and only if both clocks agree on it.

**Test.** `time_passes_between_two_readers_of_a_count_that_was_saved_in_another_boot`, and the tester's script, secure/quiet-store-keeps-erased-backup-after-a-clock-step. `ageing.rs` still finds no backup that goes early.

**Cost.** None.
