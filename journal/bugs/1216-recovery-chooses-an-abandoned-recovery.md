# 1216. Not a regression: a forced recovery chooses an abandoned recovery's log over a member that answers (1210 by another way, with right clocks)

Status: fixed
Found by: the tester of the fixes of letters

**Promise.** failures.md: the survivors go on "from the most complete log among them", and what goes is "commits that only the lost nodes held".
**Trigger.** No catalogue. A lagging A is forced on (`--one-copy`), and dies. B and C are mended and save a commit, as in 1063 and 1102. C dies and A boots. There is no leader, so the operator forces a recovery, with `--addr B`.
**Seen.** Exit 0, nothing on stderr. A leads from seq 1 though B answered at seq 2, and the confirmed key reads as absent. 3 of 3 on 1c7f9c9a, 1 of 1 on cec19030. With A off it stays, 2 of 2.
The commit is still on B's disk, and `cluster status` then says to copy it out. Beforehand it says that B's log "may hold saved commits that its survivors lack", but also that `cluster confirm A` "loses nothing" (not tried).
**Cause.** `check_one_recovery` leaves out era 0, so a log that went on after the recovery counts as one from before it.
**Beside it** (`replaced`). If A was replaced meanwhile, 3 of 7 runs were refused with "holds more of the log: run this there", naming A. Running it there gave the same refusal (1 of 1). Nothing was lost.

**Fix.** `force-recover` and `confirm` share one check, since to confirm A lost the commit too. They refuse while a node of another era answers, unless a fact clears it:

- its `replica` file says that the chosen era has all its commits, or the two logs end in the same root;
- it has had no recovery, and has voted in or followed the chosen one, which has a second voter. Its commits were given up by then.

A replica that hears a later era no longer says "run this there", which looped if the map had dropped that node. It says to stop one side.
A survivor in doubt names the member that it has parted from, and what `confirm` would lose.

**Not chosen.** To refuse every mix of eras. A lost node that has returned, and waits to be emptied, must not bar the next recovery (`stuck/second-recovery-seats-a-diverged-node`).

**Test.** `a_log_with_no_recovery_is_passed_over_only_if_it_was_kept_or_given_up`, and the script, which also takes `confirm`. A refusal no longer ends the script: it does as that says, and reads the key.
`it_does_not_choose_between_two_recoveries` had asserted that era 0 is left out.

**Cost.** A lost node that returns to a sole survivor must be stopped or emptied before that is confirmed, or forced on again.

Script in CI: lose/recovery-chooses-an-abandoned-recovery
