# 1283. Newer disks that return one at a time do not bring their partition back

Status: fixed
Found by: the tester of the notes

**How it shows.** Three nodes start on snapshots, and [stop](../control/notes.md). Each is restarted on its newer disk, one at a time. Each is told to empty its directory, and with all three back the partition stays down. With one newer disk, `force-recover` offers the old `seq`. Started together, they serve.

**Cause.** A leader on old disks is elected, and writes its term's first entry. So the old logs end in a later term than the newer ones, which hear that leader and count as diverged.

**Fix.** The note has a term and an index too, and a log that ends before those does not bid. So the old logs stay as they were, and the first newer disk to return is elected.
If the old disks were elected before the catalogue answered, a newer one still counts as diverged. With no forced recovery between the two, it now says to keep its directory.

That tester's build also re-elected its waiting leader twice a second, which hid the reason from `cluster status`. The leader had taken a list that it only read for one that outranked its own.

**Test.** The script failed before, and holds, also with `late`. `wrong/old-disks-go-unnoticed` checks that a partition that waits writes nothing. Script in CI: stuck/newer-disks-do-not-bring-a-partition-back

**Cost.** Two numbers in each note.
