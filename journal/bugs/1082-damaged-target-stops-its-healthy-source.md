# 1082. A move into a damaged shard cannot be cancelled, and then stops its sound source

Status: fixed
Found by: the tester of a pool on bad disks

**How it showed.** A group of 30 MB was moved into a free shard whose log was lost. `--cancel` was refused, and after a restart the sound source took no commits either.

**Cause.** A cancel deletes the copy in the same commit, and a shard whose damaged log has used up its memory refused every operation. The source's start waited for the same cancel.

**Fix.** Such a shard takes a pool's own commit that only deletes ranges there. Moves also avoid shards that are known to be damaged (1072).

**Test.** `a_pool_can_still_drop_its_copy_in_such_a_shard`, and `stuck/damaged-target-stops-its-healthy-source`.

**Cost.** Each such commit adds a small entry to a log that cannot be flushed.
