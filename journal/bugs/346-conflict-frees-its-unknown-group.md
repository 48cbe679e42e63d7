# 346. Finding out about one `Unknown` Python commit let another of its group apply over a later one

Status: fixed
Found by: the tester of the clients' newest fixes

**How it showed.** Two tasks committed together, and both got `Unknown`. The second found a conflict, the node restarted, and a later value was saved.
The first then found out, and overwrote it.

**Cause.** Any verdict on a group's last number made the client forget the group, though a conflict is only in the node's memory.

**Fix.** One rule now covers this, 311 and 335: a group that gave out identities is forgotten only once the store has saved that it has moved past a
stand-in. So neither finding out nor a status with no verdict ends it.

**Test.** `test_finding_out_about_one_commit_of_a_group_frees_no_other` got a receipt without the fix. `lose/conflict-frees-its-unknown-group` exits
0.

**Cost.** One empty commit after each `Unknown`, also if its caller has found out.
