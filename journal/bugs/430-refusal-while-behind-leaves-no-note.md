# 430. A rollback that was refused for being behind later joined its backups' line

Status: fixed
Found by: the tester of the operator's tools

**How it showed.** As 405, but the one early backup came while the directory was still below the last backup's `seq`.

**Cause.** The fix for 405 left its note only for a directory that had other commits by then.

**Fix.** A lone store that is behind, and not stale, gets the note too. A replica does not, since one with an old disk catches up.

**Test.** `a_rollback_that_was_refused_as_behind_stays_refused_too`, which fails without the fix. The tester's script exits 0.

**Cost.** That of 405.
