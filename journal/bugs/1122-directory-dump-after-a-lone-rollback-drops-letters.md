# 1122. After a lone receiver's rollback, kept letters stay away, and dumps drop them (1093 by another way)

Status: open
Found by: the tester of the fixes of letters

**Promise.** A dump of a sender fails while its letters may not have arrived (groups.md).
**Trigger.** A lone receiver starts on an earlier copy of its directory.
**Seen.** 20 s later the letter has not come again, and the sender's `dump --dir` and the receiver's dump both exit 0 without it: 2 of 2. With `control` (the sender restarts) it comes.
**Cause.** There is no revival, so neither `are_in_doubt` nor `watch_revivals` fires. By the code it waits for `SEARCH_EVERY`, 300 s.
**Way out.** Have a lone node's `vouch` record its new line in the catalogue, and senders search again when one changes.

Expected to fail: lose/directory-dump-after-a-lone-rollback-drops-letters
