# 1988. A group that is erased in mid-upgrade stays in a quiet partition's backups

Status: fixed
Found by: the tester of the operator's tools

**Trigger.** The new command erases a group while a node of 0.6.0 makes the backups (by reading, so does any erasure before the upgrade). The cluster is then upgraded. The value stays in a shared pack that the newest backup needs: by reading until the 96th backup, and for good if the partition is idle.

**Cause.** `Image::is_compacted_in` compares the last backup's compactions with the store's. The backup that 0.6.0 made already has that compaction, but did not repack, so 0.7.0 never does. A first backup after one of 0.6.0 could repack once.

**0.6.0:** yes (1755). This is what the fix leaves. The control erases after the upgrade.

**Fix.** A record now [says](1970-going-back-and-upgrading-again-loses-a-value.md) that it was made at level 6. The first such backup after any other repacks, if the store has ever been compacted on request.

**Test.** The script, which runs 0.6.0.

**Cost.** One repack at the upgrade.
