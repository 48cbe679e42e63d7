# 975. One partitions outage blocks every groups dump

Status: open
Found by: the tester of backups

**Promise:** P249, P222.

**Trigger:** an ordinary fault. Partition 1 is lost, and recreated. The group has always lived in partition 0, whose backups cover that time.

**Seen:** 3 of 3 runs. For a time in the outage, the dump fails for good: "no backup has the commits of that time: restore --backup 2 ...". It names no partition, and `dump` has no such flag. By reading, any partition that is down, overdue, forked, or has a gap in its history does the same. Among 300 that is usual.

**Control:** with no outage it holds.

**Cause:** `find` in `crates/cli/src/groups/saved.rs` fails if `look` fails for any partition.

**The finder's proposal:** a partition that served the group at that time, in its own epoch, settles the question. Let the others' errors count only if there is none, and name the partition.

Expected to fail: promise/one-partitions-outage-blocks-every-groups-dump
