# 267. One flipped bit gave an earlier root if the last commit had many operations on shard 0

Status: fixed
Found by: the tester of the last fixes

**How it showed.** A killed lone node's last commit had 1,100 puts to shard 0. After a flip at byte 70 of its record, the store opened without it.

**Cause.** The fix of 232 takes a blank sector in the record's list for a tear, wherever the flip is, and the list names shard 0 by a zero for each
operation.

**Fix.** A blank sector is no longer a test. For a flip past the list's first 4 KiB, the mended record must have its shards and identities in
order, and list just the operations that the shards' entries hold. A tear that blanks a sector of that list changes the counts.

**Test.** `flipped_bits::a_flipped_bit_in_a_long_commit_to_shard_0_is_mended` steps back without the fix.
`a_torn_record_that_is_one_bit_from_its_checksum_is_dropped` forges the chance match that the check is for. `lose/flipped-bit-in-a-long-commit` and
`lose/flipped-bit-far-into-a-long-commit` failed before, and hold.

**What failed.** The first fix only spared flips in the first 4 KiB.

**Cost.** Such a mend reads the record's parts once more.
