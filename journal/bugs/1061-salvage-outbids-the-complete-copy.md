# 1061. A salvaged store's emptied copy outbids the source's complete one

Status: fixed
Found by: the tester of a pool on bad disks

**How it showed.** A group moved to a lone partition, which lost power under load, with a garbled sector in a record of the move. After `salvage` the group was served with 0 of its 200 keys, and the source's complete copy was marked to go.

**Cause.** A checkpoint had synced the log with the deed, and left the one with the data for later. Salvage took only the second back. Any deed counts as complete.

**Fix.** That of 988: a lone store's checkpoint syncs all logs, and salvage keeps whole commits. The store of the script now opens with every key, and needs no salvage.

**Test.** Those of 988, and `lose/salvage-outbids-the-complete-copy`.

**Cost.** See 988.

**Not built.** Taking the deeds back with the data, in a directory that 0.4.0 left. Ranges that came later would lose their deeds, though their sources may have dropped them. So there `salvage` refuses without `--accept-partial-commits`, and the manual says to recreate the partition while the source has its copy.
