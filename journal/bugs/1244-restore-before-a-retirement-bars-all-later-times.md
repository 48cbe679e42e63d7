# 1244. After a restore to before a retirement, the cluster can never be restored to a later time of its old history

Status: fixed
Found by: the tester of the operator's tools

**Promise.** P222: "restore any root of the last week". P261: `--at` "follows the clock into an earlier epoch".

**Trigger.** Plain use. A partition is retired. `cluster restore --take-over --at` goes to before that, with all partitions in the topology, as documented. That proves too early, so the operator restores to a time after the retirement. A first restore to any time with the original topology does the same.

**Seen.** On fd5f8b51, 5 of 5: "partition 1: no backup has the commits of that time", also with `--accept-data-loss --in-flight keep`. A topology without that partition is refused too (2 of 2). So `cluster restore` no longer reaches any commit between the retirement and the first restore, though the backups have them. If the first restore leaves the partition out, the second works.

**Cause.** `Archive::root` lets a retired partition's last root stand for later times only if the *newest* saved map says `retired`. The first restore makes it live again, so the span since its retirement counts as a gap. `groups/saved.rs::look` likewise asks only the newest backup.

**Fix.** For a time between a line's last backup and the next line's start, `target_at` reads that backup's deeds. If they say that the store was retired, its root stands. `cluster restore` and `dump --from` share this. The topology must have all the partitions.

**Test.** The script, which failed before. It does not try `dump --from`.

**Cost.** One more read of a shard before such a time is refused, not timed.

Script in CI: stuck/restore-before-a-retirement-bars-all-later-times
