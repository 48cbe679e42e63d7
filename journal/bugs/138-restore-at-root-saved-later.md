# 138. `restore --at` gave a commit that was saved after that time

Status: fixed
Found by: the tester of backups

**How it showed.** A delete that waited 8 s for a majority was in the restore to the middle of that wait.

**Cause.** A root is dated by when its batch was made. No record says when it was saved, since that is known only after the record
is written.

**Fix.** A *stamp* says that the commits up to a `seq` had been saved by a time. Each record carries its leader's latest. For the last records, a copy keeps its own in the manifest, and shows it in the watermark for
a backup that comes before the checkpoint. None is a write or a sync of its own. The catalog lists the times at which a batch waited over a second for its stamp. A restore to such a time is refused, unless the backup before or after knows
better, and the error names both roots. `--in-flight keep` or `drop` chooses.

**Test.** `moments::only_a_time_within_a_stall_is_refused_whatever_tells_the_backup_of_its_end`, and `a_time_when_the_node_was_down_is_refused_only_if_nothing_had_noted_its_last_commit_saved`.
`wrong/restore-at-gives-a-root-saved-later` asked for an answer. It now asks for the refusal, both overrides, and answers on either side, from the backups of all three copies.

**What failed.** A copy's ages say when it saw each commit saved, so `--at` was built to take the earlier of the roots by date and
by age. The script then held. But a lone node that was killed just after a receipt, and was down for 8 s, sees that commit only as
it starts again. A restore to the middle of the downtime exited 0 without that commit, which had been saved 4 s before. Today's
code gives it. The script's control failed too, with "before the store's first commit". To lose a saved commit is worse than to
keep one that had been sent, so this was undone. To refuse where the two roots differ would refuse those same restores, and with
them any `cluster restore --at` that has such a partition.

A second map from time to `seq`, for saving, was weighed. The two would be thinned apart, and so differ where nothing had stalled.

**Why it must refuse.** A lone node writes a commit's record at time 0. In one run the sync returns at once, and in another
after 8 s. In both, the power fails as soon as the receipt has left, and the machine is back at 20 s. The disks hold the same
bytes, and so do all later backups. Yet a restore to 4 s must have the commit in the first run, and lack it in the second. To note
the time before the receipt takes a second sync, which can stall in the same way. Replicas have the same pair of runs with no
power cut: a paused follower ends with the same records whether the other saved the commit at once or was paused too.

**Limits.** A wait of under a second is not listed, so a root could be that late: see [1111](1111-restore-at-keeps-a-commit-saved-just-after.md) and [1112](1112-restore-at-keeps-a-backups-last-commit.md). A follower's own stamp is on its own clock. Records of earlier releases have no stamps, and go by their dates.

**Cost.** About 15 bytes in a record, one reading of the clock for each batch, and two lock calls in a tick in which something was saved. Not timed.
