# 96. A second `force-recover` went on from the node that the first left behind

Status: fixed
Found by: a tester who followed other testers' leads

**How it showed.** Every commit since the first recovery was lost, though a running member had them all.

**Cause.** A node compared its log only with the members that this log names, and the new member was not among them.

**Fix.** It compares with every node that answers, by last term and then index, and refuses if any has more.

**Test.** `old_logs::a_second_recovery_does_not_go_on_from_the_node_that_the_first_left_behind`: without the fix the old node accepted. The
reproduction holds.

**What failed.** Nothing was tried before this.

**Cost.** None.
