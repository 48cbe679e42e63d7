# 305. A store that was rolled back by one batch joined its backups' line

Status: fixed
Found by: the fixer of 22, from reading

**How it showed.** In a test, the same shard was written again and history ended. The backup was made in the old line, with a gap.

**Cause.** The dates of all commits before the last backup's were compared, but not that one's own.

**Fix.** It is compared too, unless a clock was behind just then.

**Test.** `a_rollback_by_one_commit_is_seen_by_its_date`. Without the fix the backup is made.

**Cost.** None. Dates are thinned to 2% of their age, so the limit that 22 states remains for older commits.
