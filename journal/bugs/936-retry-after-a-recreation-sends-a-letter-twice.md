# 936. Retry after a recreation sends a letter twice

Status: open
Found by: the tester of backups

**Promise:** P117 ("never comes twice"), P19 (a retry applies once, through restores).

**Trigger:** a commit with the caller's own identity sends a letter, which arrives. The sender's partition is lost, and recreated from an earlier backup. The caller retries under the same identity, as the manual advises for an *unknown* commit, or replays its recent commits.

**Seen:** 3 of 3 runs. The retry is saved, and the receiver's counter is 2.

**Control:** with the commit in the backup, it stays 1.

**Cause:** `crates/groups/src/post.rs`. A letter is known only by its commit's `seq` and the sender's `revived`. A revival changes both, so `Courier::hand_over` looks at a fresh mark.

**The finder's proposal:** put the commit's own identity in the `Envelope`, and save the delivery under one made from it and the sender, so that the receiver's receipts catch the repeat. Otherwise narrow the promise.

**Elsewhere:** `cluster restore` to different moments, and a forced recovery.

Expected to fail: wrong/retry-after-a-recreation-sends-a-letter-twice
