# 1193. 1149 by another way: an old disk finishes its growth before it has vouched, and then serves a moved group

Status: open
Found by: the tester of the fixes of identities

**Promise.** A node on an old disk serves no group that has moved away (709, 1149). Saved commits stay.
**Trigger.** A lone or growing node starts on a snapshot from before a move, while the group's owner is paused. It rightly holds requests back. But its growth goes on to three voters, by itself (`growing`) or by a later `add-replicas` (the default). The node is then restarted.
**Seen.** The old value is read, and 100 of 100 confirmed puts are dropped once the owner is back. 4 of 4 (two of each kind). With no restart, `--follower-reads` at the new nodes gave the old value too (1 of 1). The control (the owner answers until the growth ends) holds.
**Cause.** `has_led_alone` and `vouched` are in one process's memory. Nothing keeps learners from copying, or being promoted, before `vouch` has ended, and a partition of three never vouches.
**Way out.** Promote no learner, and give none a read barrier, until the sole voter has vouched. `awaits_letters` (1122) has the same gap, by reading.

Expected to fail: lose/old-disk-that-finishes-growing-takes-a-moved-group-back
