# 1029. A passing read error on a sound mark lets a lone store step back (909 with the mistake of 918)

Status: open
Found by: the tester of the fixes of letters

**Promise.** No earlier root, unless the disk "loses both" the log's end and the mark (guarantees.md).

**Trigger.** Two disk faults after a crash: the commit log has its old contents, and the mark gives EIO during one open. A single EIO is retried, and holds.

**Seen.** Seq 21 opens as 1, exit 0, and recovery erases the shard log's copy: 3 of 3. The control is refused, 2 of 2. The next open, with no fault, is refused by that same mark.

**Cause.** `MarkKey::read` gives `None` for `is_unreadable`, and `check_marks` skips it. `salvage` now refuses on such an error, but an ordinary open does not.

Expected to fail: lose/read-error-on-a-mark-lets-a-store-step-back
