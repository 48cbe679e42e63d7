# 989. Short log passes the open and takes commits

Status: open
Found by: the tester of one store

**Promise.** P275: a log that an open finds missing or short takes no more commits, so putting it back mends the shard. P1, P73.
**Trigger.** Default settings. Since the last checkpoint a shard saves an uncarried part (over 1 MiB), then a carried one. The node crashes, and that log is missing or short at the restart. A commit goes to the shard. The operator stops the node and puts the log back.
**Seen.** 3 of 3: the open reports nothing, and saves the next commit behind a hole in a file of the same name. With the log back, that commit is gone for good, and none of the shard's keys can be read. Control (small value first), 3 of 3: noticed, and all keys read.
**Cause.** `check_named` (store/src/open/repair.rs): if `carried_end == len` it asks only for the checkpoint's `synced` length. It should ask for the end of the last uncarried part too (the last extent in `Copies::extents` that is in the file). `resume_logs` gives the same low `synced`, so `check_not_shortened` passes too. A hole in the fix of bug 466.

Expected to fail: lose/short-log-passes-the-open-and-takes-commits
