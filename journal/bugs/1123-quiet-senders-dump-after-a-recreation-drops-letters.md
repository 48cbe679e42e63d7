# 1123. The fix of 1093 does not hold on a quiet sender

Status: open
Found by: the tester of the fixes of letters

**Promise.** "After a recovery, `dump --dir` fails until the sender has heard from those again. Stop the writes, and dump senders before their receivers" (groups.md).
**Trigger.** That of 1093, without its script's `return_root(0)`: with writes stopped, as the manual says.
**Seen.** Both dumps exit 0, and neither has the letter: 3 of 3, in round 0. `control` holds.
**Cause.** An observer shows the last root that was returned. The commit of `pool/revived` returns none, so `are_in_doubt` reads a snapshot from before it. The window lasts until the letter comes again, some 2 s.
**Way out.** Read that record at the last saved root, or refuse a sender with kept letters while the saved root is ahead.

Expected to fail: lose/quiet-senders-dump-after-a-recreation-drops-letters
