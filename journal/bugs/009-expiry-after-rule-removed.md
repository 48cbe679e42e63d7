# 9. Keys were deleted after the removal of their rule was saved

Status: fixed
Found by: the review of 5e87bd0

**How it showed.** Retention's delete of loaded keys was saved one `seq` after the removal of its rule.

**Cause.** The rules were compared when the commit was queued. Its conditions then needed the disk, so it was parked, and the
removal passed it.

**Fix.** Each of retention's commits names the rules that it carries out, and the `seq` that they were read at. The order stage
notes every change of a rule, and refuses such a commit behind one.

**Test.** `rules::a_delete_that_waits_for_the_disk_does_not_follow_the_removal_of_its_rule`. On the old code all 42 keys were
deleted after the removal. `lose/expiry-after-rule-removed` held for 60 rounds.

**Cost.** The first change of a rule after an open or an election reads shard 0's log in the order stage. Not measured.
