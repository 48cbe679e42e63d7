# 404. A replica's first backup copied a purged value from the earlier line

Status: fixed
Found by: the fixer of the backups, from reading

**How it showed.** As 251, in a test, but the backup was of a replica that had been filled after the purge. The value stayed once
the earlier line was pruned.

**Cause.** The fix for 251 went by the purge mark, which an image does not carry.

**Fix.** A copied history goes with the backup that it starts from, and so never outlasts the earlier line, unless it starts from
the empty store. A replica no longer copies such a one.

**Test.** `a_replica_that_was_filled_after_a_purge_copies_no_history_that_would_outlast_the_earlier_line`, which fails without the
fix.

**Cost.** If a partition is restored to a root before its place's first backup, the roots from there to its next backup cannot be
restored.
