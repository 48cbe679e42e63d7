# 1149. A growing node's old disk takes a moved group back

Status: fixed
Found by: the tester of the tables and growth

**How it showed.** A lone node in `add-replicas` started on a snapshot from before a group moved away. It gave the group's old value, and confirmed 1,000 puts that the reconcile then dropped.

**Cause.** The check of bug 709 was skipped if the partition had other members, and learners are members.

**Fix.** It is made by every node that has led as the only voter since it started, also if its growth ends first.

**Test.** Script in CI: lose/growing-nodes-old-disk-takes-a-moved-group-back

**Cost.** A growing node needs the catalogue when it starts, as a lone one does.
