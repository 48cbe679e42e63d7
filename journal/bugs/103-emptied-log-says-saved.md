# 103. A node whose logs were emptied in place went on saying saved

Status: fixed
Found by: a tester who followed other testers' leads

**How it showed.** After `truncate -s 0` on the commit log or on a shard's log, 20 of 20 commits were called saved, and none could be read after a restart.

**Cause.** inotify cannot tell a truncation from the store's own writes, and a write at a remembered offset leaves a hole.

**Fix.** Before it appends a record or a part, the store compares the file's length with what it knows the file to have. A shorter file is
a disturbance, as a removed one is. A copy into a mapped window needs no check: past the end it fails, and the plain write that follows checks.
A log that the open already reported as damaged takes no appends (bug 466).

**Test.** `shortened::nothing_is_saved_into_a_log_that_was_emptied`: both kinds of log, after a commit, a checkpoint and a restart. Without the
check the commits get receipts. `lose/truncated-log-says-saved` holds.

**Cost.** One `statx` for each record and each part that is not copied through a window. Speed was not measured.
