# 215. A new epoch's missing first record went unnoticed

Status: fixed
Found by: the tester of the fixes to replication and backups

**How it showed.** After a forced recovery, a restore fell back to the old epoch with exit 0.

**Cause.** The fix for 124 heeded the lease only within the newest record's epoch.

**Fix.** A lease whose holder has covered another epoch or store, later than the newest record, names a missing record too, unless
that holder has been superseded.

**Test.** `a_new_epoch_s_first_record_that_has_gone_missing_is_damage`, which fails without the fix. The tester's script exits 0.

**Cost.** None.
