# 1062. A move's source drops the last sound copy, though the target's disk is known to be dead

Status: open
Found by: the tester of a pool on bad disks

**Promise.** P127: the source drops its copy only once the take "is on every replica". P76.

**Trigger.** A group moves to a lone partition. Within the linger (5 minutes by default) the target's disk dies, or the group's table is garbled. The node keeps running, and `cluster status` names the fault.

**Seen.** At the linger's end the source deletes and compacts its complete copy. After `add-partition --recreate`, 0 of 200 keys are left: 3 of 3 with a dead disk, 3 of 3 with `damage`.
In the control the node dies with its disk. The source then keeps its copy, and all 200 keys come back.

**Cause.** `Service::secured` (server/src/pool/calls.rs) takes each member's head from `Locate`, which is answered from memory. It asks nothing about the disk's health or damaged shards, and the survey is answered from the cache.
By reading: kept letters are released on the same word, and a follower on a dead disk counts too.

Expected to fail: lose/source-drops-its-copy-beside-a-dead-disk
