# 1203. A restore refuses a whole catalogue that is electing, and says to empty it (a regression of 1161, 38833936)

Status: fixed
Found by: the tester of the fixes of backups

**How it showed.** `cluster restore` refused a sound catalogue whose machines had just booted, and advised emptying them.

**Cause.** The fix of 1161 asked once whether it had a leader.

**Fix.** If most of its nodes have seats, the command waits for their election, as it does for a partition's.

**Test.** `promise/restore-says-empty-a-catalogue-that-is-electing`.

**Cost.** The refusal of a catalogue with no leader comes after that wait.
