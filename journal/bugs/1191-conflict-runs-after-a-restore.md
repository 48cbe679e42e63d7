# 1191. A commit that was called a conflict was saved after the restore of a later backup

Status: fixed
Found by: the tester of the fixes of identities

**How it showed.** A bare identity's `add` failed on a quiet store, and its retry was told `conflict`. After `backup`, `restore` and a later put, its replay was saved over that value.

**Cause.** Since 1147 such a verdict rests on a record with no commits. A backup read only up to the record of its `seq`, and took a store at the same root for unchanged.

**Fix.** A backup's image also takes the listings of the records with no commits that follow its root. It is a repeat of the last backup only if that has them all.

**Wrong guess.** That an observer must know such a record to be saved, which needs the record's index in the watermark. It need not: to refuse a commit that the restored store lacks is always true.
History can then be replayed on a listing that was never saved, so a client's first number may now go down.

**Test.** `restoring::a_conflict_that_was_decided_before_a_backup_never_runs_in_its_restore` failed before. It also covers a place that has the root already, and restores through history.
Script in CI: promise/conflict-runs-after-a-restore

**Cost.** After such a verdict, the next backup of an unchanged store writes a record and the pages that changed. It was not timed. A backup that cannot read past its root warns, and goes on.
