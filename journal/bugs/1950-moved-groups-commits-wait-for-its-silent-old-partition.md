# 1950. A moved group's commit ended unknown if its old partition had fallen silent

Status: fixed
Found by: the tester of the network, before any release had it

**How it showed.** A client used a group, the group moved, and its old partition was paused ten seconds later. The group's next commit waited out its timeout and was *unknown*. 2 of 2.

**Cause.** Idle streams had just been [made to stay open](../clients/crowds.md). So the commit was sent at once, and one that was sent can go to no other partition. Before, it began with a search, and went back to its router unsent.

**Fix.** After five idle seconds, commits wait for one `Locate` on the connection that is open. If the node does not answer as the same leader within a second, the lane searches.

**Test.** `a_commit_after_a_pause_is_not_sent_to_a_partition_that_has_fallen_silent` in the client. The script, `stuck/moved-groups-commits-wait-for-its-silent-old-partition`, holds.

**Cost.** One round trip and about three segments for a commit that follows a pause. Such a commit finds its moved group a second later than in 0.6.0.
