# 1018. Just after a receiver's recreation, a dump of its sender exits 0 and the letter is in no dump (904 with 905)

Status: open
Found by: the tester of the fixes of letters

**Promise.** cli.md: "A dump of groups fails while letters that they sent may not have arrived".

**Trigger.** The receiver's partition is recreated from a backup before the letter. Within about 2 s, with no writes, the sender is dumped and then the receiver.

**Seen.** Both exit 0, with 170 of 200 coins. The cluster itself delivers the letter again a moment later. Counts are in the results file.

**Cause.** `await_letters` and `first_waiting` believe the sender's `Delivered` record, which is stale until `watch_revivals` (every 2 s) has had a search and a round run. Only the dump from backups checks the receiver's mark. `drain`, for erasures, uses the same test.

Expected to fail: lose/dump-just-after-a-recreation-drops-letters
