# 1205. A recreation loses a letter in silence if its sender has since left the partition (1130 by another way)

Status: open
Found by: the tester of the fixes of connections

**Promise.** restore.md: a restore or recreation that may lose letters "names the partitions, and needs `--accept-data-loss`".
**Trigger.** Backup by hand of partition 1. A letter between two of its groups arrives and is let go. The sender moves to partition 0 (the balancer can do that). Partition 1 is recreated from the backup.
**Seen.** Exit 0, nothing on stderr. The debit stays (70) and the credit is gone (100). If the sender moves before it lets go, it is refused (control).
**Cause.** `g/PARTITION` (post/gone.rs) stays in the store that let go. Only a retirement bequeaths it, not a move. So the only record was on the lost disk, and `lost_in_recreation` asks only the others.

Expected to fail: lose/recreation-loses-a-letter-whose-sender-moved
