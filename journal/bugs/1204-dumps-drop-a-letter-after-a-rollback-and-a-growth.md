# 1204. A rolled-back node that grows and restarts forgets its recall (the rest of 1122)

Status: fixed
Found by: the tester of the fixes of identities, by reading

**How it showed.** A lone receiver started on an older disk while its sender was paused. It grew to three, and was restarted, before the sender was back. Dumps of both then exited 0 without the letter.

**Cause.** Only that process knew that its recall had not ended. And a sender's dump believed its own record of the arrival.

**Fix.** A dump through the cluster, and an erasure, read the receiver's mark for each kept outbox, so they rest on no recall.
`dump --dir` can ask nobody. For it, a partition that grows during a recall records that, and each later leader recalls until one has ended. A node whose ranges have all left still recalls, and senders search again when a partition is retired.

**Not chosen.** Holding the growth back until the recall ends, or until the record is saved: deliveries to a sole survivor wait for its second copy, and a full disk might never save it. So the record is written within 100 ms of the growth's start.

**Test.** Both scripts failed before. The second also runs with `emptied`. The search after a retirement has no test.

Script in CI: wrong/dumps-drop-a-letter-after-a-rollback-and-a-growth
Script in CI: wrong/directorys-dump-drops-a-letter-after-a-forgotten-recall

**Cost.** One more call for each 256 receivers of a dump or an erasure. It was not timed.
