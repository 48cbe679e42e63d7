# 949. A slow erasure never ends on a quiet partition

Status: fixed
Found by: the tester of backups

**How it showed.** After `erase` and `backup --full`, a partition took no more commits. Three times `--backup-keep` later, `restore --seq` still brought the value back.

**Cause.** A prune believes a date only if the store has seen that much time pass, and took that from the newest backup. An unchanged store makes no new one.

**Fix.** A backup that finds the store unchanged adds its root's age to `leases/current`. Once that is old enough, so is every earlier backup of its line.
Asking the node's own store would have served only the schedule, and not `backup prune --keep-within`.

**Test.** `clocks::backups_grow_old_though_the_store_takes_no_more_commits`, and `secure/slow-erasure-never-ends-on-a-quiet-partition`.

**Cost.** One small read for each prune by age. A backup from before the store went quiet may stay until the last root is that old.
