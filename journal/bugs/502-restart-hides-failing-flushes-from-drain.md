# 502. A restart makes `drain` and `cluster status` forget failing flushes

Status: fixed
Found by: the tester of the last fixes

**How it showed.** A follower was named for failing flushes, and was then drained and restarted. Status no longer named it, the next drain exited 0, and commits stopped 8 MB after that node did.

**Cause.** The fix of 492 keeps the failure in memory, and the reopened store has no flush due.

**Fix.** Failed work starts [a trial](../storage/disk-health.md), whose file stays in the top folder until one passes. An open that finds it tries again. A drain also tries every disk afresh.

**Test.** `health::a_restart_forgets_no_failing_flush_and_a_mended_disk_leaves_no_trace`, and `stuck/restart-hides-failing-flushes-from-drain`.

**What failed.** A flush or a trial at each start was ruled out: opening and closing a sound store must write nothing.

**Cost.** A trial writes 4 KiB.

**A disk that passes trials.** One that took 4 KiB and failed tables lost its trial's file, so a restart still forgot it. That file now stays while flushes fail, and an open that finds it flushes its largest log.
`health::nor_on_a_disk_that_passes_trials` fails without that.
