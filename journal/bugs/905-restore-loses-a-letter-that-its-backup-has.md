# 905. Restore loses a letter that its backup has

Status: open
Found by: the tester of stated limits

**Promise:** P109, P117.

**Trigger:** `cluster restore`, where the receiver's backup is older than the sender's. That is so in nearly every restore of a pool with letters.

**Seen:** 3 of 3. The restore exits 0 without `--accept-data-loss`. The sender keeps its debit, and the receiver never gets the 30 coins.

**Control:** holds if the receiver is backed up last.

**Cause:** `Courier::deliver` in crates/groups/src/post.rs deletes a letter once it is delivered.

**The finder's proposal:** keep it until the receiver's scheduled backup has its mark, as `secured` does for moves. Deliver kept letters again after a revival of either side. Marks stop repeats. It costs a period's letters in space, and an erasure must drop them too. For `--at`, put back letters from the sender's backed-up history.

**Elsewhere:** `--recreate`, and a forced recovery.

Expected to fail: lose/restore-loses-a-letter-that-its-backup-has
