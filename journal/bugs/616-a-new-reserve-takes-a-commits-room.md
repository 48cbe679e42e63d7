# 616. A new reserve took the room that a commit had just been given

Status: fixed
Found by: a test of full disks, after a change to the order stage had moved its simulated schedule

**How it showed.** An expiry of 512 shards filled a tight disk to its last byte. The write was tried again without the reserve, and passed.

**Cause.** The order stage gave up the reserve for the commit, and a checkpoint made it again before the commit was written.

**Fix.** The order stage says what admitted commits have yet to write, and a reserve is made only beside that.

**Test.** `retention_does_not_fill_a_disk_that_has_less_than_a_block_for_each_shard` failed.
