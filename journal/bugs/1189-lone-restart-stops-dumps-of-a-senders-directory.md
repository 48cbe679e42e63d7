# 1189. A restart of a lone node stops `dump --dir` of other partitions for five minutes (new with 1122)

Status: fixed
Found by: the tester of the fixes of identities

**How it showed.** After a lone receiver's plain restart, the dump of its sender's directory failed, naming a letter to another group that had long arrived.

**Cause.** The sender doubted every outbox, but asked again only for those to the restarted node.

**Fix.** It searches all its outboxes again, as after a revival.

**Test.** `a_lone_receivers_restart_leaves_no_other_letter_of_its_sender_in_doubt`.

**Cost.** That dump also waits for the sender's other recent receivers to answer.
