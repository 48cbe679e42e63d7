# 1019. A restore that undoes an erasure loses the letters before it (905 by another way)

Status: open
Found by: the tester of the fixes of letters

**Promise.** restore.md: "A letter of that interval still applies once. If its receiver goes back to before it came, its sender delivers it again", and "A sender lets go of a letter once the receiver's newest scheduled backup has it."

**Trigger.** A letter arrives, its receiver is erased (as in the recipe for one group), the sender is backed up, and the cluster is restored before the receiver's next backup.

**Seen.** The restore exits 0. The receiver is back with its old keys, and the sender has its debit: 70 + 100 of 200 coins, still so after 20 s. Counts are in the results file.

**Cause.** `release_in` (server/src/pool/release.rs) skips `await_secured` if `is_erased`, though the erasure is no more secured than the letters are.

Expected to fail: lose/restore-undoes-an-erasure-but-loses-its-letters
