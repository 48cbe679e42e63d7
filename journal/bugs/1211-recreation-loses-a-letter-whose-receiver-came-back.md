# 1211. A recreation loses a letter in silence if its receiver got it elsewhere, and came back (1130 by another way)

Status: open
Found by: the tester of the fixes of connections

**Trigger.** A partition is backed up by hand. One of its groups leaves, gets a letter, and returns. The sender lets go of the letter. The partition is recreated from that backup.

**Seen.** Exit 0, with the debit and no credit.

**Cause, by reading.** The sender's record of letters that it let go names the partition where they arrived. A move does not raise it for the target.

**To try.** When a source drops its copy, it could note the target's `seq` as it does for a letter.

Expected to fail: lose/recreation-loses-a-letter-whose-receiver-came-back
