# 448. A trial of any age let a replacement demote beside a hung disk

Status: fixed
Found by: the tester of the latest fixes

**How it showed.** On a quiet partition the new node went down just after it had caught up. Later the staying follower's disk hung. When the new node came
back, the old one was demoted at once, and nothing was committed.

**Cause.** The mark of 443 was cleared only by a change of members, so a trial that was passed while the demotion was held up stayed passed.

**Fix.** The leader drops a trial that is passed while no change is due.

**Test.** The odd seeds of `progress::nor_is_one_that_is_being_replaced`: without the fix the replacement stopped.

**Cost.** Such a replacement makes a second trial entry.
