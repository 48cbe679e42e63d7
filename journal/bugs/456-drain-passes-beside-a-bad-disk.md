# 456. On a quiet partition, `drain` passed beside a failed or hung disk

Status: fixed
Found by: the tester of the core
Last fix tried by: the tester of replication's fixes, who ran it

**How it showed.** One follower's disk went bad while no commits flowed. `drain` of another node exited 0, and its restart left the partition with no leader.
Release 0.2.0 does so too.

**Cause.** That of 382: a node that has had nothing to write looks caught up. The reservation is an entry, but the leader and the drained node are a quorum for it.

**Fix.** Before it reserves, the leader proposes the same members again, and waits up to 5 s until each voter that stays has written that, itself too.

**Test.** `reservations::no_node_is_drained_beside_one_whose_disk_has_hung_while_idle`: without the fix the reservation was granted. It also drains beside a
disk that takes 3 s. The reproduction holds, for a follower, for the leader, and with a frozen disk.

**What failed.** Nothing was built before this. To use the reservation's own entry as the trial would leave it standing after a refusal, in the way of a drain of the bad node.

**Cost.** One more entry for each drain. A refusal can take 5 s.
