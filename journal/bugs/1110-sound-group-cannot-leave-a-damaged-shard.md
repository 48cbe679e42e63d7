# 1110. Sound group cannot leave a damaged shard

Status: fixed
Found by: the tester of the fixes of store

**How it showed.** Five groups shared a shard with one garbled block. The four that read whole were each refused `cluster move`.

**Cause.** A move samples its whole copy, only to size the new one, and failed when that met the damage. The fix of 1073 had mended only the controller's sample.

**Fix.** A damaged copy's spread is empty, so the new copy starts with the fewest shards. The check for room does not use it.

**Test.** `stuck/sound-group-cannot-leave-a-damaged-shard`.

**Cost.** A large group that is rescued so may need a second move for more shards.
