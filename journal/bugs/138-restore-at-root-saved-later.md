# 138. `restore --at` can give a commit that was saved after that time

Status: open
Found by: the tester of backups

**How it showed.** A delete that waited 8 s for a majority was in the restore to the middle of that wait.

**Cause.** A root is dated by when its batch was made. No record says when it was saved, since that is known only after the record
is written.

**Fix.** None. An attempt failed, and no fix can be complete.

**Test.** `wrong/restore-at-gives-a-root-saved-later` still exits 1.

**What failed.** A copy's ages say when it saw each commit saved, so `--at` was built to take the earlier of the roots by date and
by age. The script then held. But a lone node that was killed just after a receipt, and was down for 8 s, sees that commit only as
it starts again. A restore to the middle of the downtime exited 0 without that commit, which had been saved 4 s before. Today's
code gives it. The script's control failed too, with "before the store's first commit". To lose a saved commit is worse than to
keep one that had been sent, so this was undone. To refuse where the two roots differ would refuse those same restores, and with
them any `cluster restore --at` that has such a partition.

**Why no fix is complete.** A lone node writes a commit's record at time 0. In one run the sync returns at once, and in another
after 8 s. In both, the power fails as soon as the receipt has left, and the machine is back at 20 s. The disks hold the same
bytes, and so do all later backups. Yet a restore to 4 s must have the commit in the first run, and lack it in the second. To note
the time before the receipt takes a second sync, which can stall in the same way. Replicas have the same pair of runs with no
power cut: a paused follower ends with the same records whether the other saved the commit at once or was paused too.

**Cost.** None.

Known issue: `restore --at TIME` can include a commit that was sent before TIME and saved after it, as during a lost majority or a stalled disk. To leave out a commit, restore to a time before it was sent, or use `--seq`.

Expected to fail: wrong/restore-at-gives-a-root-saved-later
