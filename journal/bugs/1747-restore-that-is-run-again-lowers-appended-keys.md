# 1747. A second restore before any new backup lowered appended keys

Status: fixed
Found by: the tester of the stated limits

**How it showed.** A pool was restored, served, and was restored again before its first new backup. New keys sorted below those that callers had.

**Cause.** Each leap was drawn from the highest `seq` in the backups, which lacked the last leap.

**Fix.** Each restore already leaves a note in the destination before it serves. A restore now starts 2^40 higher for each generation that is noted from its last backup's on, which is eight leaps of the largest size. So it needs no new object, and the notes of earlier releases count.
The first try counted only generations after the last backup's, and the script still failed: a restored node can back up before it has leapt. A destination that takes no note leaves nothing to go by.

**Test.** The script, which restores eight times. Script in CI: wrong/restore-that-is-run-again-lowers-appended-keys

**Cost.** Each restore but a pool's first uses up 2^40 or more of its 2^52 `seq`s.
