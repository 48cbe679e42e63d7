# 1204. A rolled-back node that grows and restarts forgets its recall (the rest of 1122)

Status: open
Found by: the tester of the fixes of identities, by reading

**Promise.** A dump of a sender fails while its letters may not have arrived.

**Trigger.** A lone receiver starts on an older disk while its sender is paused or cut off. It grows to three, and is restarted, before the sender is back. Dumps of both then exit 0 without the letter.
By the code it comes with the sender's next search, within 300 s. For `dump --dir` the same holds if every range leaves the node instead.

**Cause.** Only that process knew that its recall had not ended.

**To try.** Record that in the store before a second node votes. To hold the growth back could deadlock, since deliveries to a sole survivor wait for its second copy.

Expected to fail: wrong/dumps-drop-a-letter-after-a-rollback-and-a-growth
