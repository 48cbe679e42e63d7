# 1563. Feeds take the removal of a group's last hold for a dropped copy

Status: fixed
Found by: reading the code for another of that tester's finds

Written later, as [1560](1560-pools-feed-loses-a-held-timers-mark.md) was.

**Cause.** The removal orders a compaction with the kind of record that a drop writes. Feeds took it for a drop, and were not told of the group's new tenure.

**Fix.** That record's key ends in `/preserved`, and feeds take no such key for a drop.

**Test.** `users_and_feeds_notice_no_hold_and_no_value_is_lost_until_the_last_is_removed` requires both feeds to give the commit that follows the removal.
