# 1216. Not a regression: a forced recovery chooses an abandoned recovery's log over a member that answers (1210 by another way, with right clocks)

Status: open
Found by: the tester of the fixes of letters

**Promise.** failures.md: the survivors go on "from the most complete log among them", and what goes is "commits that only the lost nodes held".
**Trigger.** No catalogue. A lagging A is forced on (`--one-copy`), and dies. B and C are mended and save a commit, as in 1063 and 1102. C dies and A boots. There is no leader, so the operator forces a recovery, with `--addr B`.
**Seen.** Exit 0, nothing on stderr. A leads from seq 1 though B answered at seq 2, and the confirmed key reads as absent. 3 of 3 on 1c7f9c9a, 1 of 1 on cec19030. With A off it stays, 2 of 2.
The commit is still on B's disk, and `cluster status` then says to copy it out. Beforehand it says that B's log "may hold saved commits that its survivors lack", but also that `cluster confirm A` "loses nothing" (not tried).
**Cause.** `check_one_recovery` leaves out era 0, so a log that went on after the recovery counts as one from before it.
**Beside it** (`replaced`). If A was replaced meanwhile, 3 of 7 runs were refused with "holds more of the log: run this there", naming A. Running it there gave the same refusal (1 of 1). Nothing was lost.

Expected to fail: lose/recovery-chooses-an-abandoned-recovery
