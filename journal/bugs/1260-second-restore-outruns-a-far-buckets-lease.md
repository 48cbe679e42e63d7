# 1260. With a slow bucket, a second restore still silently brings back undone commits (the rest of 1241; not a regression)

Status: open
Found by: the tester of the fixes of connections and backups

**Promise.** P257: `cluster restore` needs `--accept-data-loss` for a partition that was restored after its last backup.

**Trigger.** The bucket works, but takes 300 ms for each request. `cluster restore --take-over --at` undoes a bad commit, and exits with 0. The pool answers a read and confirms a commit. It is then lost at once, and restored again.

**Seen.** 5 of 5 on 1f56811c, and 3 of 3 on fd5f8b51: exit 0 with no flag, and the undone value is back. At 100 ms it failed 2 of 7 on 1f56811c, over three layouts. The control runs five seconds more, and holds 2 of 2.

**Cause.** The command exits, and partitions take commits, before any lease shows the new generation. 1228's fix only narrows that time. 1241's journal admits this gap, but calls the bug fixed. It dropped the command's wait for the leases because a local folder was quick enough. By reading, that wait would close this case.

The wait that 1241 describes is the fix to try. It was wrong to drop it, and this came too late to test it.

Known issue: if a cluster is lost within seconds of its restore, before it has reached a slow destination, a second `cluster restore` gives the history that the first undid, with no warning. Repeat the first one's `--at`.

Expected to fail: wrong/second-restore-outruns-a-far-buckets-lease
