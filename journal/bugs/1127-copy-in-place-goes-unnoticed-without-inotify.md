# 1127. With no inotify, a copy over a busy commit log can go unnoticed

Status: fixed
Found by: reading the fix of 1046

**How it showed.** The store had no inotify queue. A test wrote an old copy's blocks into the commit log, and set the file's time back. The next commit was called saved, behind the hole.
Unforced, every write must fall within one of the store's own, or before Linux 6.13 in the same tick of the clock. That was not reproduced.

**Cause.** Only the files' times told such a store when to read its log back.

**Fix.** With no inotify, a sync counts only once all the records that a restart would need have been read back. Checkpoints then come every 16 MiB, which bounds that read. The times still watch the history before them.

**Test.** `without_inotify_a_copy_that_leaves_no_new_time_is_noticed`, which was an expected failure.

**Cost.** None with inotify. Without it, each sync reads up to 16 MiB from the page cache, or 56 if checkpoints lag, and commits wait while such a read hangs. At 5,000 commits a second on a busy machine, the median went from 10 to 39 ms, in one run each.

| Not taken | Why |
|---|---|
| One read before each append | It missed holes further back (1046) |
| The time of the inode's change, which no program can set back | It passes the test, and still misses a write during the store's own |
| Refuse to start without inotify | A user has 128 queues by default, and a test rig runs more nodes than that |
