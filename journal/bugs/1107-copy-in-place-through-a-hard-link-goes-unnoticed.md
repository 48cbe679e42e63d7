# 1107. Copy in place through a hard link goes unnoticed

Status: fixed
Found by: the tester of the fixes of store

**How it showed.** An older commit log was written in place through a hard link. Ten commits were called saved after that, and the store then did not open.

**Cause.** The fix of 1046 watched the directory, which hears only of writes under its own names.

**Fix.** The newest eight segments that the store has opened are also watched as files.

**Test.** `nor_after_one_that_is_written_through_a_hard_link`, and `lose/copy-in-place-through-a-hard-link-goes-unnoticed`.

**Cost.** Up to eight more inotify watches for each store.

**What is left.** A write through a link is missed if it touches only segments before those eight, or if the user has no watch left.
