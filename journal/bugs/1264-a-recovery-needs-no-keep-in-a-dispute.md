# 1264. In a dispute, `force-recover` drops the side that served last without `--keep`

Status: fixed
Found by: a tester

**How it shows.** A recovery gains a second voter, and goes down. The lost nodes replace its survivor and save commits. All boot, and ask for `--keep`. The command without it exits 0 from the stale recovery, and a confirmed key reads as absent. 2 of 2.

**Cause.** The command passes over a lost node that has returned to a running recovery, and told that by its term. A dispute leaves every node at the dawn of the next era, which looked the same.

**Fix.** Each node now reports the [sides](../control/sides.md) that it has heard of. While those of all that answer are disputed, no log counts as given up. The term must also lie in the recovery's own era. `cluster confirm` uses the same rule.

**Test.** `lose/recovery-needs-no-keep-in-a-dispute`, and `sides::tests::a_log_that_a_dispute_has_stopped_was_not_given_up`. The simulation could not have found it, since it sends its requests to nodes and has no command.

**Cost.** A few bytes in a node's description.
