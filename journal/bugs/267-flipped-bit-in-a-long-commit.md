# 267. One flipped bit gave an earlier root if the last commit had many operations on shard 0

Status: partly fixed
Found by: the tester of the last fixes

**How it showed.** A killed lone node's last commit had 1,100 puts to shard 0. After a flip at byte 70 of its record, the store opened without it.

**Cause.** The fix of 232 takes a blank sector in the record's list for a tear, wherever the flip is, and the list names shard 0 by a zero for each
operation.

**Fix.** That test applies only to a flip past the list's first 4 KiB, which is all that 232 had added.

**Test.** `flipped_bits::a_flipped_bit_early_in_a_long_commit_to_shard_0_is_mended`. `lose/flipped-bit-in-a-long-commit` failed before, and holds.

**What failed.** A flip further in is still taken for a tear. Left to try: accept a blank sector if the list's counts agree with the copies.

**Cost.** None.

Known issue: if a lone node crashes just after a commit with thousands of operations, many of them on shard 0, and one bit of its record then flips, the node can open without it. Run three copies.

Expected to fail: lose/flipped-bit-far-into-a-long-commit
