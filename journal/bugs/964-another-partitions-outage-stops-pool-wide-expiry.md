# 964. Another partition's outage stops pool-wide expiry

Status: fixed
Found by: the tester of the record

**How it showed.** A move's target went down, and its source elected a leader. A key of a group that never moved was still there 60 s into a rule of 2 s.

**Cause.** The pool's rules would reach a sealed part, so they paused in every copy until each seal's target had answered.

**Fix.** In a copy with such a seal they go group by group, over the positions that it serves. Other copies go on as usual, and the expirer asks no other partition.
To save the move's outcome at its source is not enough, since the target may go down before it has told that.

**Test.** `the_pools_rules_hold_beside_a_part_that_may_thaw_and_spare_that`.

**Cost.** Meanwhile that copy takes a commit for each group, and is searched again and again, at up to 2,500 pages a second.
