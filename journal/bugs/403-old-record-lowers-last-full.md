# 403. After a record of 0.2.0, a full backup used packs that a prune could be removing

Status: fixed
Found by: the tester of the operator's tools, from reading

**How it showed.** In a test, a full backup took the packs of a finished one, which no backup needed any more. A slow prune would
have removed them afterwards.

**Cause.** Only the newest record said which full backups have ended, and one of 0.2.0 does not say.

**Fix.** The records are read back to one that does. One that is pruned or cannot be read counts as having ended every full backup
before it.

**Test.** `a_full_backup_after_a_record_with_no_trailer_takes_no_pack_that_a_prune_may_be_removing`, which fails without the fix.
An older test that meant to write a record of 0.2.0 wrote an empty trailer, and now writes none.

**Cost.** The first backup after those of 0.2.0 reads all of their records. Not measured.
