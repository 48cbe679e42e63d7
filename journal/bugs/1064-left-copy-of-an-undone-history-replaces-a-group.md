# 1064. A copy that lost a reconcile later replaces the group that was `kept`

Status: open
Found by: the tester of restores and recoveries

**Promise.** Guarantees 1 and 6: a restart loses no saved commit. failures.md: "`kept`: another copy still served it, and nothing is lost".
**Trigger.** A group moves from 0 to 1, and is revived there. The pool is restored `--at` a time before. Before its first new backup, partition 1 is lost and recreated by the manual. The group, kept in partition 0, takes commits. Partition 0's lone node is then stopped cleanly and started. (By reading, with three copies any later reconcile of those positions does the same, until the left copy is dropped.)
**Seen.** The key reads "undone", from the history that the restore dropped. All commits since the restore are gone. The script makes four revivals only to be certain: leaps are random, so one can do.
**Cause (by reading).** The restore goes back behind `pool/revived` everywhere, so its leap can be lower than the undone one (1006 by another way). `verdict` rewrites the stale loser as `Left(higher tenure)` under the present origin, after which `Survey::outdoes` holds, and `vouch` and `decide` revive it over the serving copy. A loser's tenure should never stay above its winner's. The recreation also takes an earlier generation's backup with no flag.

Expected to fail: lose/left-copy-of-an-undone-history-replaces-a-group
