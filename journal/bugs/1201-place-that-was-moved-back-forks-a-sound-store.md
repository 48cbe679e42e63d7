# 1201. A place that was moved away and back forks a sound store (a regression of 1113, cd331195)

Status: open
Found by: the tester of the fixes of backups

**Promise.** Backups fork only if two copies may have parted. 1113's entry rejects a fork at each purge or gap.

**Trigger.** A lone node's `--backup-to` names the same backups by another path for a while, and then by the first again. The folder was moved and moved back, or the path only had a trailing slash. Then a purge comes before the next backup. (By reading, any end of history does.)

**Seen.** The place gets `parted-…` and a proven `fork-1`, and a plain `restore` is refused: "two copies of this store seem to have parted". The node was only ever stopped in order.
3 of 3 with a move, and 1 of 1 with a slash. The control held 2 of 2, and cec19030 held 3 of 3. Nothing is lost.

**Cause.** `Told` names its note by the hash of the path's spelling. The first path's note stands still while the node backs up under the second. On its return its own lease is ahead of that note, so `beat` calls `note_forgotten`.
One note for each directory would not go stale, or the node could remove the other paths' notes.

Expected to fail: stuck/place-that-was-moved-back-forks-a-sound-store
