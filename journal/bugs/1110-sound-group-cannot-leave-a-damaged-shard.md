# 1110. Sound group cannot leave a damaged shard

Status: open
Found by: the tester of the fixes of store

**The mistake of 1073, by another way in.** Promise: 1072's entry, "one that needs none of the bad blocks is how a group is rescued". The manual does not promise it.
Trigger: one garbled block in a lone partition's shard that five groups share.
Seen: the four groups that dump whole are each refused `cluster move`, with the fifth's block and "It is safe to run this again". 3 of 3 runs; the same on ci2; the control moves all five.
Cause, by reading: `Pool::begin` (groups/src/opening.rs) asks `Ask::Spread` of the whole copy, only to size the target, and fails when that sample meets the damage. 1073 mended only the call in `Scales::weigh`.

Expected to fail: stuck/sound-group-cannot-leave-a-damaged-shard
