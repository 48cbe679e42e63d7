# 905. A restore loses a letter that its backup has

Status: fixed
Found by: the tester of stated limits

**How it showed.** After `cluster restore`, with the receiver's backup older than the sender's, the sender kept its debit and the receiver never got the 30 coins.

**Cause.** A letter was deleted as soon as it had arrived.

**Fix.** The sender keeps it until the receiver's replicas and scheduled backup have it. Each round checks the receiver's mark, and a revival anywhere starts a round for every outbox. See [the design](../groups/kept-letters.md).

**Test.** `a_receiver_that_goes_back_gets_its_letters_again`, `a_purge_takes_no_letter_that_a_copy_of_its_receiver_lacks`, and the storm of letters, which no longer excuses a restored receiver.

**Cost.** A backup period's letters stay on the sender's disk, and a purge may wait for that period.

**What is left.** A backup by hand holds no letter back, which is [a limit](../testing/limits.md#a-letter-after-a-backup-by-hand).
