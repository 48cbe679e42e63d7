# 30. The example's relay deleted saved messages undelivered

Status: fixed
Found by: the review of 5e87bd0

**How it showed.** After a forced recovery or a restore of the sender, a new message was saved, never arrived, and was cleared from the outbox.

**Cause.** The inbox mark was the last outbox key, which is a `seq`. A new epoch uses `seq`s again, so new entries sorted below the mark and passed
for delivered.

**Fix.** Each outbox entry names the store and epoch that made it, and each such origin has its own mark. Entries that survive from the earlier epoch
keep theirs, so they too apply once. The `after-restore` command, which stood in for this, is gone.

**Test.** `testing/reproductions/lose/relay-drops-mail-after-forced-recovery.py`, which has since been ported to [letters](../groups/letters.md). Without the fix the new message was
missing. It replaces a test that asserted the loss. `lose/relay-drops-mail-after-forced-recovery` holds.

**What failed.** One mark that also holds the sender's current origin was considered and not built: entries left from the earlier epoch would be
applied again.

**Cost.** One `info` call for each partition that a process posts to, some 50 bytes an entry, and one small key for each epoch. Not measured.
