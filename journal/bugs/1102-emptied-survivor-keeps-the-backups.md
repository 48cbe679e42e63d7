# 1102. An abandoned recovery keeps the backups if its survivor is emptied, not replaced (1063 by another way)

Status: open
Found by: the tester of the fixes of recoveries

**Promise.** A cluster backs itself up, and a restore gives its commits.
**Trigger.** 1063's steps, but the survivor is started on an empty directory at its address. All three are then healthy members.
**Seen.** No backup in 20 periods, and `restore` exits 0 with 'first', though 'second' had been backed up and 'third' saved. 2 of 2, and the control holds. `cluster status` does warn, and advises `--take-over`.
**Cause.** `map::is_abandoned` needs a departure of the survivor's id, and a refill of its seat seems to record none.

Expected to fail: lose/emptied-survivor-keeps-the-backups
