# 343. A backup that lost its pin to a purge kept the history that it had copied

Status: fixed
Found by: the tester of the operator's tools, from reading

**How it showed.** In a test, the backup ended after the purge, and its history had the purged value. An idle store makes no later
backup to take its place.

**Cause.** A new try let go of the packs from before a purge, but not of the commits that the last try had copied.

**Fix.** It lets go of those too.

**Test.** `history_that_was_copied_before_a_purge_is_not_kept`. Without the fix the value outlasts a prune.

**What failed.** The first test made a commit before the purge, and passed without the fix: the history then has a gap, and is
dropped anyway.

**Cost.** Such a backup has a gap before it, as any after a purge.
