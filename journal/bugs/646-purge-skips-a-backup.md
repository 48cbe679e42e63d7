# 646. A purge made the next scheduled backup late, and often a whole copy

Status: fixed
Found by: a tester

**Cause.** A holder whose history no longer reached the last backup stood back for a copy that had it. After a purge none has. The lease lapsed, and any of the three took it, with tables of its own.

**Fix.** The copy that made the last backup goes on if its purge mark has changed. With a period of 8 s, the next came after 8 s. It also keeps the shared packs that hold only live tables.

**Test.** `after_a_purge_the_copy_that_made_the_last_backup_waits_for_no_other` and `a_purge_does_not_cost_the_packs_that_hold_only_live_tables`.
