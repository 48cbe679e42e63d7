# 1223. A letter that was on its way at a seal stops `dump --groups --sealed` until the copy is dropped

Status: open
Found by: the tester of the core

**Promise.** P107: "Read a whole pool with `--sealed`, which misses no group while a move's source keeps its copy." The error says to let the letters arrive.

**Trigger.** A group moves while one of its letters is not yet recorded as delivered. The script forces that by stopping the receiver; any busy sender can meet it. The letter then arrives, and all writes stop.

**Seen.** 3 of 3 on fd5f8b51, three copies: every dump of the source's directory for 20 s fails with "letters on their way", while `dump --addr` of the sender succeeds. By reading, it lasts for the linger and the target's next backup. The control holds.

**Cause.** `Observed::outboxes` includes sealed parts, and `has_delivered` reads their `Delivered` record, which is frozen at the seal. The courier records the arrival at the target.

Expected to fail: stuck/sealed-senders-letter-stops-directory-dumps
