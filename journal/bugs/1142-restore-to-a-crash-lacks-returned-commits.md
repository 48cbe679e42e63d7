# 1142. REGRESSION of 1111: a restore to just before a crash lacks returned commits

Status: open
Found by: the tester of the fixes of moves

**Promise.** None is broken: P82 lets `--at` be a second early. The answer was exact before.
**Trigger.** A lone node is killed after time T, and its last commit was returned in the second before T.
**Seen.** After: 10 of 10 restores exit 0 without that commit (returned 0.05 to 0.8 s before T). Before: 0 of 10. A clean stop holds, and so does a kill of the leader of three (6 of 6).
**Cause, from the code.** `without_late_commits` (crates/backup/src/moment.rs) takes a stamp after T as proof that the commit was saved after T. After a crash the stamp is only an upper bound, from the restart.

Expected to fail: wrong/restore-to-a-crash-lacks-returned-commits
