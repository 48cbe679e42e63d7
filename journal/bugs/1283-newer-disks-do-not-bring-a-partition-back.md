# 1283. Newer disks that return one at a time do not bring their partition back

Status: open
Found by: the tester of the notes

**How it shows.** Three nodes start on snapshots, and [stop](../notes.md). Each is restarted on its newer disk, one at a time. Each is told to empty its directory, and with all three back the partition stays down. With one newer disk, `force-recover` offers the old `seq`. Started together, they serve.

**Cause,** by reading. A leader on old disks is elected, and writes its term's first entry. So the old logs end in a later term than the newer ones, which hear that leader and count as diverged.

**So far.** That tester's build re-elected its waiting leader twice a second, which also hid the reason from `cluster status`. With that mended, one run named the old disks and served again once all three were back, but the advice to empty a newer disk stays.
The node's message and the manual say to stop all three first.

**To try.** Note the log's term and index too, and elect no log that lacks them, as `Objection::Outdated` does for the list. Or have a leader that lacks the note send nothing to its followers. `force-recover` should prefer a holder that has the noted root.

Expected to fail: stuck/newer-disks-do-not-bring-a-partition-back
