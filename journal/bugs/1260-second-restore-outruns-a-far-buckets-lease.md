# 1260. With a slow bucket, a second restore still silently brings back undone commits (the rest of 1241; not a regression)

Status: fixed
Found by: the tester of the fixes of connections and backups

**Promise.** P257: `cluster restore` needs `--accept-data-loss` for a partition that was restored after its last backup.

**Trigger.** The bucket works, but takes 300 ms for each request. `cluster restore --take-over --at` undoes a bad commit, and exits with 0. The pool answers a read and confirms a commit. It is then lost at once, and restored again.

**Seen.** 5 of 5 on 1f56811c, and 3 of 3 on fd5f8b51: exit 0 with no flag, and the undone value is back. At 100 ms it failed 2 of 7 on 1f56811c, over three layouts. The control runs five seconds more, and holds 2 of 2.

**Cause.** Partitions took commits before any lease showed their generation. The fixes of 1228 and 1241 only narrowed that time.

**Fix.** A founder of a later generation first writes an empty note into the backups that it came from, or for a recreation into its own destination. Its name has the generation and a hash of the root.
A restore needs `--accept-data-loss` or `--at` while its backup is of an earlier generation than a note with another root.

| Option | Result |
|---|---|
| The command waits for the leases | Reasoned: an interrupted command, or nodes with no `--backup-to`, still leave no sign |
| The command writes the note | Reasoned: it may have only the right to read, and for a recreation it knows no destination |
| The plan: a note counts while no backup follows it | Reasoned: an old node that was only cut off can add a backup after the note. So only a backup of its generation ends it, or a take-over |
| Any note needs the flag | Reasoned: an interrupted restore whose first node lost its disk could not be run again. A note with the same root undoes nothing, so it does not count, and a read-only source can do without it |

**Test.** The script. `wrong/interrupted-restore-leaves-no-sign` loses everything at each write of a restore or a recreation. `a_restart_stands_until_a_backup_of_its_generation_or_a_take_over` has the rule.

**Cost.** Five requests before each such partition serves. After an abandoned `--at`, a restore of the newest backups needs the flag. A recreation while the destination is down needs `--without-note`.

Script in CI: wrong/second-restore-outruns-a-far-buckets-lease
