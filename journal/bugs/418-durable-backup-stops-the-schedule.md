# 418. A `--durable` backup of a crashed leader stopped its partition's backups

Status: fixed
Found by: the tester of the operator's tools

**How it showed.** It put 200 unsaved commits into the partition's place. Every later backup was refused, and a restore gave those
commits and none of 300 saved ones. Release 0.2.0 does so too.

**Cause.** The unsaved tail does go on from the last backup, so it joined the line.

**Fix.** A replica's root that is past the last one known to be saved is refused by a place that has a backup or a lease, unless
`--take-over` is given.

**Test.** `commits_that_a_partition_may_never_save_do_not_join_its_backups`. Without the fix the backup is made. The tester's
script now stops at that refusal.

**Cost.** Such a backup needs a place of its own, even if its commits were in fact saved.
