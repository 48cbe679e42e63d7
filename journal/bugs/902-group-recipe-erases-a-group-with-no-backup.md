# 902. Group recipe erases a group with no backup

Status: fixed
Found by: the tester of stated limits

**How it showed.** The manual's `dump --from && erase && load` exited with 0 for a group that was newer than the backup, and left it empty. A mistyped name dumped with 0 too.

**Cause.** The dump looked only for the group's range, which every name has.

**Fix.** `dump --from` fails, before its first line, if it selects no key. The recipe also dumps the live group before it erases.

**Test.** `a_dump_of_a_backup_fails_if_it_would_restore_nothing`.

**Cost.** A group that was truly empty cannot be dumped from a backup. `erase` alone restores that, so the proposed `--allow-empty` was not added.
