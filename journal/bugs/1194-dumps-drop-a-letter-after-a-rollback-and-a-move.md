# 1194. 1122 by another way: a group that moves off a rolled-back node escapes the recall

Status: open
Found by: the tester of the fixes of identities

**Promise.** groups.md: a dump of a sender fails while letters may not have arrived. "Dump senders before their receivers".
**Trigger.** A lone receiver starts on a snapshot from before a letter, while the sender's partition is paused. The group is moved off it (`--linger 0s`), and the node is restarted. The sender goes on.
**Seen.** 5 s later, with all nodes up, dumps of the sender and then of the receiver exit 0, with the debit and no credit. 2 of 2. The control (no move) has the letter.
**Cause.** Moves do not wait for the recall, and the target knows nothing of it. The next run's recall names only the copies that the node still has. The sender sees that the old site still stands, and counts the letter as arrived.
**Way out.** Seal nothing while `awaits_letters`.

Expected to fail: wrong/dumps-drop-a-letter-after-a-rollback-and-a-move
