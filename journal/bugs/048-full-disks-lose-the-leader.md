# 48. Three copies on full disks lost their leader for good

Status: partly fixed
Found by: the review of 5e87bd0

**How it showed.** With one larger disk, or after deletes, followers opened their stores again and again on one entry, and reads stopped.

**Cause.** The leader admitted commits by its own disk alone, and handed over for space to followers that had none.

**Fix.** Followers report their room with each echo. The leader refuses what neither can take, counting what it has sent since. It hands over for
space only if both have more. A follower of 0.2.0 is taken to have room.

**Test.** `room::one_larger_disk_takes_no_more_than_a_quorum_can`: without the fix no leader was left. `one_smaller_disk_does_not_stop_puts` guards
the other side. `stuck/one-larger-disk` and `stuck/deletes-stop-a-full-partition` hold.
`stuck/full-disks-stop-reads` still fails at times.

**What failed.** Nothing was tried before this.

**Cost.** One `statvfs` on each follower every 50 ms at most, and about 60 bytes in each echo.

Known issue: if another program keeps the disks of a partition full, and takes the reserve as it is given up, a failed write can leave the partition with no leader, and so with no reads, until there is room. Give the store a volume of its own.
