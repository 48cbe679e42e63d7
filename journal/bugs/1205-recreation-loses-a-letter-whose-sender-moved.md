# 1205. A recreation loses a letter in silence if its sender has since left the partition (1130 by another way)

Status: fixed
Found by: the tester of the fixes of connections

**Promise.** restore.md: a restore or recreation that may lose letters "names the partitions, and needs `--accept-data-loss`".
**Trigger.** Backup by hand of partition 1. A letter between two of its groups arrives and is let go. The sender moves to partition 0 (the balancer can do that). Partition 1 is recreated from the backup.
**Seen.** Exit 0, nothing on stderr. The debit stays (70) and the credit is gone (100). If the sender moves before it lets go, it is refused (control).
**Cause.** `g/PARTITION` (post/gone.rs) stayed in the store that let go. Only a retirement bequeathed it, not a move. So the only record was on the lost disk, and `lost_in_recreation` asks only the others.

**Fix.** A move raises its target's records to its source's, after the seal and before it takes the range. A record is written before its letters are deleted, so none is missed. It does so before the seal too, so that little is left to write while callers wait.

**Test.** `a_recreation_is_refused_behind_letters_whose_sender_let_go_and_then_moved`, and `lose/recreation-loses-a-letter-whose-sender-moved`.

**Cost.** One or two more reads while a range is sealed, and a commit for each record that is behind. Records are by store, so a refusal may name a partition that took over only groups which sent nothing.
