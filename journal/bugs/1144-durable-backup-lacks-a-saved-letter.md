# 1144. 1045: `backup --durable` beside a live node lacks the last saved commits

Status: open
Found by: the tester of the fixes of moves

**Promise.** backup.md: it "copies all that the node has saved, returned or not". It replaced the empty commit in the recipe for pools.
**Trigger.** No fault. The backup starts just after a read has shown a letter, or just after `cluster move` returns.
**Seen.** 15 of 20 lacked the letter and exited 0. They say stale, but so do whole ones. With an empty commit first: 0 of 10. After a move, the source's backup was at seq 4 and 6 where status then gave 7. No loss was shown.
**Cause.** `all_saved` trusts the stamp, which the node sets only at its next tick. The dump of 1123 waits for that, and the backup does not. Most changed tests sleep or retry.

Expected to fail: promise/durable-backup-lacks-a-saved-letter
